package com.lumendome.keys;

import com.nimbusds.jose.jwk.JWK;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * Which ticket key an origin signs with. A key's delay is for it to reach the sites, so it runs
 * from when the key came here: the operator's clock, which dated it, need not agree with this one.
 */
public final class SigningSchedule {
  /** In the order of making, with monotonic times. */
  private final SequencedMap<String, Long> fromUs = new LinkedHashMap<>();

  private SigningSchedule(Keys keys, Map<String, Long> known, long cameAtUs) {
    for (JWK key : keys.ticketSigningKeys().getKeys()) {
      Instant signs = key.getNotBeforeTime().toInstant();
      Instant made = key.getIssueTime() == null ? signs : key.getIssueTime().toInstant();
      long delayUs = TimeUnit.MICROSECONDS.convert(Duration.between(made, signs));
      fromUs.put(key.getKeyID(), known.getOrDefault(key.getKeyID(), cameAtUs + delayUs));
    }
  }

  /** At a start, the keys came when their file was last changed on this machine. */
  public static SigningSchedule atStart(Keys keys, Instant now, long nowUs) {
    try {
      FileTime changed =
          (FileTime)
              Files.getAttribute(keys.folder().resolve(Keys.TICKET_SIGNING_KEYS), "unix:ctime");
      long ageUs = TimeUnit.MICROSECONDS.convert(Duration.between(changed.toInstant(), now));
      return new SigningSchedule(keys, Map.of(), nowUs - Math.max(0, ageUs));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** With the keys as they are now, of which the new ones have just come. */
  public SigningSchedule updated(Keys keys, long nowUs) {
    return new SigningSchedule(keys, fromUs, nowUs);
  }

  /**
   * The newest key whose time has come, or else the oldest. A copy of the keys' file makes it look
   * new, so a key that {@code hasSigned} a ticket does not wait again.
   */
  public String keyId(long nowUs, Predicate<String> hasSigned) {
    return fromUs.reversed().entrySet().stream()
        .filter(key -> key.getValue() <= nowUs || hasSigned.test(key.getKey()))
        .findFirst()
        .orElse(fromUs.firstEntry())
        .getKey();
  }
}
