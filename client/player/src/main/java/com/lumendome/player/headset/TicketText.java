package com.lumendome.player.headset;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.media.Digest;
import com.lumendome.media.range.ShowRange;
import com.lumendome.player.Camera;
import com.lumendome.player.PlayerException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads the claims of a ticket that a player needs. Sites check the signature. */
final class TicketText {
  private static final Pattern JWT = Pattern.compile("[\\w-]+\\.([\\w-]+)\\.[\\w-]+");

  /** A quote inside a JSON string is escaped, so a viewer's name cannot pose as this claim. */
  private static final Pattern SHOW =
      Pattern.compile("[{,]\\s*\"show\"\\s*:\\s*\"([0-9a-f]{64})\"");

  private static final Pattern TWIN = Pattern.compile(SHOW.pattern().replace("show", "twin"));

  private static final Pattern VIEWER =
      Pattern.compile("[{,]\\s*\"sub\"\\s*:\\s*\"((?:[^\"\\\\]|\\\\.)*+)\"");
  private static final Pattern OPENS =
      Pattern.compile("[{,]\\s*\"nbf\"\\s*:\\s*(\\d{1,12})\\s*[,}]");

  private static final Pattern START =
      Pattern.compile("[{,]\\s*\"start_ms\"\\s*:\\s*(\\d{1,15})\\s*[,}]");

  private static final Pattern SHOWING =
      Pattern.compile(VIEWER.pattern().replace("sub", "showing"));

  private static final Pattern FROM = Pattern.compile(OPENS.pattern().replace("nbf", "from_s"));
  private static final Pattern UNTIL = Pattern.compile(OPENS.pattern().replace("nbf", "until_s"));
  private static final Pattern IN_PASS =
      Pattern.compile("[{,]\\s*\"ticket\"\\s*:\\s*\"([\\w.-]+)\"");

  private static final Pattern CAMERAS = Pattern.compile("[{,]\\s*\"cameras\"\\s*:\\s*\\[([^]]*)]");
  private static final Pattern ID = Pattern.compile(SHOW.pattern().replace("show", "id"));
  private static final Pattern AV1 = Pattern.compile(SHOW.pattern().replace("show", "av1"));

  private TicketText() {}

  /** From number 1 on. */
  static List<Camera> furtherCameras(String ticketOrPass, boolean prefersAv1) {
    String ticket = claim(ticketOrPass, IN_PASS).orElse(ticketOrPass);
    List<Camera> cameras = new ArrayList<>();
    for (String entry : claim(ticket, CAMERAS).orElse("").split("\\}", -1)) {
      Digest twin = prefersAv1 ? find(entry, AV1).map(Digest::parse).orElse(null) : null;
      find(entry, ID).ifPresent(id -> cameras.add(new Camera(Digest.parse(id), twin)));
    }
    return cameras;
  }

  static ShowRange range(String ticketOrPass) {
    String ticket = claim(ticketOrPass, IN_PASS).orElse(ticketOrPass);
    return new ShowRange(
        claim(ticket, FROM).map(Integer::parseInt).orElse(0),
        claim(ticket, UNTIL).map(Integer::parseInt).orElse(ShowRange.WHOLE.untilS()));
  }

  static boolean namesShowing(String ticket) {
    return claim(ticket, SHOWING).isPresent();
  }

  static Digest show(String ticket) {
    return Digest.parse(claim(ticket, SHOW).orElseThrow(TicketText::malformed));
  }

  /** The same film in AV1. */
  static Optional<Digest> twin(String ticket) {
    return claim(ticket, TWIN).map(Digest::parse);
  }

  static boolean sameViewing(String one, String other) {
    return show(one).equals(show(other))
        && claim(one, VIEWER).equals(claim(other, VIEWER))
        && furtherCameras(one, false).equals(furtherCameras(other, false))
        && range(one).equals(range(other))
        && claim(one, SHOWING).equals(claim(other, SHOWING));
  }

  static Optional<Instant> opensAt(String ticket) {
    return claim(ticket, OPENS).map(seconds -> Instant.ofEpochSecond(Long.parseLong(seconds)));
  }

  /** By the device's wall clock, so it may inform a figure, and never a deadline or a report. */
  static Optional<Duration> untilShowing(String ticket) {
    return claim(ticket, START)
        .map(ms -> Duration.ofMillis(Long.parseLong(ms) - System.currentTimeMillis()));
  }

  private static Optional<String> claim(String ticket, Pattern name) {
    Matcher parts = JWT.matcher(ticket);
    if (!parts.matches() || parts.group(1).length() % 4 == 1) {
      throw malformed();
    }
    return find(new String(Base64.getUrlDecoder().decode(parts.group(1)), UTF_8), name);
  }

  private static Optional<String> find(String json, Pattern name) {
    Matcher claim = name.matcher(json);
    return claim.find() ? Optional.of(claim.group(1)) : Optional.empty();
  }

  private static PlayerException malformed() {
    return new PlayerException(
        PlayerException.Kind.BAD_TICKET, "the ticket is not a JWT that names a show");
  }
}
