package com.lumendome.keys;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.JWSSigner;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Date;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Signs tickets. Needs the private ticket keys, which origins hold. Any thread may use it. */
public final class TicketIssuer {
  private record Signer(JWSHeader header, JWSHeader criticalHeader, JWSSigner key) {}

  private final List<JWK> keys;
  private final Map<String, Signer> signers = new HashMap<>();
  private final InstantSource wallClock;

  public TicketIssuer(Keys folder, InstantSource wallClock) {
    this.keys = folder.ticketSigningKeys().getKeys();
    this.wallClock = wallClock;
    if (keys.isEmpty()) {
      throw new BadInputException(folder.folder() + ": there is no ticket key");
    }
    try {
      for (JWK key : keys) {
        TicketAlgorithm algorithm = TicketAlgorithm.of(key);
        signers.put(
            key.getKeyID(),
            new Signer(
                algorithm.header(key.getKeyID()),
                algorithm.criticalHeader(key.getKeyID()),
                algorithm.signer(key)));
      }
    } catch (JOSEException e) {
      throw new BadInputException(
          folder.folder() + ": a ticket key is unusable: " + e.getMessage(), e);
    }
  }

  /** The key that new tickets are signed with. */
  public String keyId() {
    // A key was made before it came here, whatever this clock says. So one with no delay signs.
    Instant now = wallClock.instant();
    Date made = keys.getLast().getIssueTime();
    return keyAt(keys, made != null && now.isBefore(made.toInstant()) ? made.toInstant() : now)
        .getKeyID();
  }

  /** A ticket that is open at once, for a viewer who has never been revoked. */
  public String issue(String viewer, Digest show, Duration life) {
    return sign(
        new Ticket(
            viewer,
            show,
            keyId(),
            "",
            Ticket.OPEN,
            wallClock.instant().plus(life),
            0,
            0,
            false,
            "",
            null));
  }

  public String sign(Ticket ticket) {
    Signer signer = signers.get(ticket.keyId());
    if (signer == null) {
      throw new BadInputException("the ticket's key is retired");
    }
    Ticket.Extras extras = ticket.extras();
    Ticket.Follows follows = ticket.follows();
    // A null claim is left out.
    SignedJWT jwt =
        new SignedJWT(
            extras.terms().limits() ? signer.criticalHeader : signer.header,
            extras
                .terms()
                .addTo(new JWTClaimsSet.Builder())
                .subject(ticket.viewer())
                .claim(Tickets.SHOW_CLAIM, ticket.show().toString())
                .issuer(unlessEmpty(ticket.issuer()))
                .notBeforeTime(
                    ticket.opens().equals(Ticket.OPEN) ? null : Date.from(ticket.opens()))
                .expirationTime(Date.from(ticket.expires()))
                .claim(Tickets.CLUSTER_CLAIM, unlessEmpty(ticket.cluster()))
                .claim(Tickets.VIEWER_SERIAL_CLAIM, unlessZero(ticket.viewerSerial()))
                .claim(Tickets.EPOCHS_CLAIM, ticket.epochs().isEmpty() ? null : ticket.epochs())
                .claim(Tickets.FOLLOWS_CLAIM, follows == null ? null : follows.text())
                .claim(Tickets.PAST_CLAIM, follows == null ? null : unlessEmpty(follows.pastText()))
                .claim(Tickets.SHOW_SERIAL_CLAIM, unlessZero(ticket.showSerial()))
                .claim(
                    Tickets.EXACT_NAME_CLAIM,
                    (ticket.lookalikesCount() || Ticket.isNormalForm(ticket.viewer()))
                        ? null
                        : true)
                .claim(Tickets.NEAR_CLAIM, unlessEmpty(extras.near()))
                .claim(Tickets.SHOWING_CLAIM, unlessEmpty(extras.showing()))
                .claim(Tickets.START_CLAIM, unlessZero(extras.startMs()))
                .claim(Tickets.TWIN_CLAIM, extras.twin().map(Digest::toString).orElse(null))
                .build());
    try {
      jwt.sign(signer.key);
    } catch (JOSEException e) {
      throw new IllegalStateException("cannot sign a ticket", e);
    }
    String signed = jwt.serialize();
    if (signed.length() > Tickets.MAX_LENGTH) {
      throw new BadInputException(
          "a ticket has at most "
              + Tickets.MAX_LENGTH
              + " characters; name fewer countries or cameras");
    }
    return signed;
  }

  /**
   * For each key, the secret with which sites seal passes to its tickets. It is a digest of the
   * private key, so all origins arrive at the same one, and it tells nothing of that key.
   */
  public Map<String, Digest> passSecrets() {
    Map<String, Digest> secrets = new HashMap<>();
    for (JWK key : keys) {
      String text = "lumen pass " + TicketAlgorithm.of(key).privatePart(key);
      secrets.put(key.getKeyID(), Digest.of(text.getBytes(UTF_8)));
    }
    return secrets;
  }

  private static @Nullable String unlessEmpty(String text) {
    return text.isEmpty() ? null : text;
  }

  private static @Nullable Long unlessZero(long serial) {
    return serial == 0 ? null : serial;
  }

  /** The last key added whose time has come, or else the first. */
  static JWK keyAt(List<JWK> keys, Instant time) {
    return keys.reversed().stream()
        .filter(key -> !key.getNotBeforeTime().toInstant().isAfter(time))
        .findFirst()
        .orElse(keys.getFirst());
  }
}
