package com.lumendome.keys;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.config.Settings;
import com.lumendome.host.files.AtomicFiles;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.KeyUse;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Date;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Adds and retires the ticket keys of a {@link Keys} folder.
 *
 * <p>A key's id begins with its number in the order of making, so a site can tell a key that it has
 * not been given yet from one that is retired. A retired key stays in the public file, with an
 * {@code exp}, for as long as viewings that began under it may last.
 */
public record TicketKeys(Keys keys, InstantSource clock) {
  private static final Pattern NUMBERED = Pattern.compile("([0-9]{1,9})-[0-9a-f]{8}");
  private static final Duration LONGEST_LIFE = Duration.ofSeconds(Settings.MAX_TICKET_LIFE_S);

  /** Key ids. */
  public record Retirement(List<String> retired, List<String> keptForTickets) {}

  /** 0 for a key made by version 0.2. */
  public static int number(String keyId) {
    Matcher id = NUMBERED.matcher(keyId);
    return id.matches() ? Integer.parseInt(id.group(1)) : 0;
  }

  /**
   * A new keys folder numbers its keys anew, and then a higher number need not be the newer key.
   */
  public static boolean areOfOneSeries(List<String> keyIds) {
    return keyIds.stream().map(TicketKeys::number).distinct().count() == keyIds.size();
  }

  /** Whether release 0.6.1 or an earlier one made it. Those did not state a key's use. */
  static boolean isFromOlderRelease(JWK key) {
    return key.getKeyUse() == null;
  }

  static boolean isPassesOnly(JWK key) {
    return key.getExpirationTime() != null;
  }

  void create() throws IOException {
    write(List.of(), List.of(newKey(1, Duration.ZERO, TicketAlgorithm.ES256)));
  }

  /** Makes the public file again from the origins' folder. */
  void restorePublic() throws IOException {
    Path file = keys.folder().resolve(Keys.RETIRED_TICKET_KEYS);
    JWKSet signing = keys.ticketSigningKeys();
    List<JWK> retired = Files.exists(file) ? Keys.read(file, JWKSet::parse).getKeys() : List.of();
    // A retirement that was cut short leaves its keys in both files.
    writePublic(
        retired.stream().filter(key -> signing.getKeyByKeyId(key.getKeyID()) == null).toList(),
        signing.getKeys());
  }

  /**
   * Adds a key, which origins sign with after {@code delay}: the time that it takes to reach every
   * edge. Returns its id.
   */
  public String add(Duration delay) throws IOException {
    return add(delay, TicketAlgorithm.of(keys.ticketSigningKeys().getKeys().getLast()));
  }

  /** The same, whatever the algorithm of the last key is. */
  public String add(Duration delay, TicketAlgorithm algorithm) throws IOException {
    List<JWK> signing = new ArrayList<>(keys.ticketSigningKeys().getKeys());
    signing.add(newKey(number(signing.getLast().getKeyID()) + 1, delay, algorithm));
    write(passesOnly(), signing);
    return signing.getLast().getKeyID();
  }

  /**
   * Retires the keys that stopped signing at least this long ago, and whose tickets have all
   * expired. Viewings under way go on.
   *
   * @param mayHaveTickets by key id. Version 0.2 kept no record of its sales, so one of its keys is
   *     also kept for the longest life of a ticket
   */
  public Retirement retire(Duration idleFor, Predicate<String> mayHaveTickets) throws IOException {
    List<JWK> signing = new ArrayList<>(keys.ticketSigningKeys().getKeys());
    List<JWK> longIdle = idle(signing, LONGEST_LIFE);
    List<JWK> passesOnly = new ArrayList<>(passesOnly());
    Instant now = clock.instant();
    boolean dropped = passesOnly.removeIf(key -> key.getExpirationTime().toInstant().isBefore(now));
    List<String> retired = new ArrayList<>();
    List<String> kept = new ArrayList<>();
    for (JWK key : idle(signing, idleFor)) {
      String id = key.getKeyID();
      if ((number(id) == 0 && !longIdle.contains(key)) || mayHaveTickets.test(id)) {
        kept.add(id);
      } else {
        retired.add(id);
        signing.remove(key);
        passesOnly.add(TicketAlgorithm.of(key).expiring(key, now.plus(Ticket.VIEWING)));
      }
    }
    if (dropped || !retired.isEmpty()) {
      write(passesOnly, signing);
    }
    return new Retirement(retired, kept);
  }

  /** When each key that is not retired was made, by id. One of version 0.2 does not say. */
  public Map<String, Instant> madeAt() {
    return keys.ticketSigningKeys().getKeys().stream()
        .filter(key -> key.getIssueTime() != null)
        .collect(Collectors.toMap(JWK::getKeyID, key -> key.getIssueTime().toInstant()));
  }

  /** Drops every key that no longer signs, which ends its tickets and viewings. Returns the ids. */
  public List<String> dropIdle() throws IOException {
    List<JWK> signing = keys.ticketSigningKeys().getKeys();
    List<JWK> idle = idle(signing, Duration.ZERO);
    List<String> ids =
        Stream.concat(passesOnly().stream(), idle.stream()).map(JWK::getKeyID).toList();
    if (!ids.isEmpty()) {
      List<String> all = Stream.concat(dropped().stream(), ids.stream()).distinct().toList();
      AtomicFiles.writePrivate(droppedFile(), String.join("\n", all).getBytes(UTF_8));
      write(List.of(), signing.subList(idle.size(), signing.size()));
    }
    return ids;
  }

  /** The ids of all that were dropped here, so that a commit which failed can be repeated. */
  public List<String> dropped() throws IOException {
    return Files.exists(droppedFile()) ? Files.readAllLines(droppedFile()) : List.of();
  }

  /** The ids of those that are retired, and kept only for viewings under way. */
  public List<String> retired() {
    return passesOnly().stream().map(JWK::getKeyID).toList();
  }

  private Path droppedFile() {
    return keys.folder().resolve(Keys.RETIRED_TICKET_KEYS).resolveSibling("dropped-tickets");
  }

  private List<JWK> idle(List<JWK> signing, Duration idleFor) {
    JWK oldestNeeded = TicketIssuer.keyAt(signing, clock.instant().minus(idleFor));
    return List.copyOf(signing.subList(0, signing.indexOf(oldestNeeded)));
  }

  private List<JWK> passesOnly() {
    return keys.ticketKeys().getKeys().stream().filter(TicketKeys::isPassesOnly).toList();
  }

  private JWK newKey(int number, Duration delay, TicketAlgorithm algorithm) throws IOException {
    Instant now = clock.instant();
    try {
      return algorithm
          .generator()
          .keyID(number + "-" + HexFormat.of().toHexDigits(new SecureRandom().nextInt()))
          .keyUse(KeyUse.SIGNATURE)
          .issueTime(Date.from(now))
          .notBeforeTime(Date.from(now.plus(delay)))
          .generate();
    } catch (JOSEException e) {
      throw new IOException("cannot make a ticket key: " + e.getMessage(), e);
    }
  }

  private void writePublic(List<JWK> passesOnly, List<JWK> signing) throws IOException {
    JWKSet all = new JWKSet(Stream.concat(passesOnly.stream(), signing.stream()).toList());
    AtomicFiles.write(keys.folder().resolve(Keys.TICKET_KEYS), all.toString(true).getBytes(UTF_8));
  }

  private void write(List<JWK> passesOnly, List<JWK> signing) throws IOException {
    Path retired = keys.folder().resolve(Keys.RETIRED_TICKET_KEYS);
    if (!passesOnly.isEmpty() || Files.exists(retired)) {
      AtomicFiles.writePrivate(retired, new JWKSet(passesOnly).toString(true).getBytes(UTF_8));
    }
    writePublic(passesOnly, signing);
    AtomicFiles.writePrivate(
        keys.folder().resolve(Keys.TICKET_SIGNING_KEYS),
        new JWKSet(signing).toString(false).getBytes(UTF_8));
  }
}
