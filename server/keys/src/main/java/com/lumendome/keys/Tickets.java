package com.lumendome.keys;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.JWSVerifier;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.util.Base64URL;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import java.text.ParseException;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Date;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Verifies tickets, with public keys only. Any thread may use it. */
public final class Tickets {
  public static final int MAX_LENGTH = 4_096;

  public static final String SHOW_CLAIM = "show";
  static final String VIEWER_SERIAL_CLAIM = "rev";
  static final String SHOW_SERIAL_CLAIM = "pub";
  static final String CLUSTER_CLAIM = "log";
  static final String EPOCHS_CLAIM = "epochs";
  static final String FOLLOWS_CLAIM = "after";
  static final String PAST_CLAIM = "past";
  static final String EXACT_NAME_CLAIM = "exact";
  static final String NEAR_CLAIM = "near";
  public static final String SHOWING_CLAIM = "showing";
  static final String START_CLAIM = "start_ms";
  public static final String TWIN_CLAIM = "twin";

  private record Checker(TicketAlgorithm algorithm, JWSVerifier key) {}

  private final Map<String, Checker> verifiers = new HashMap<>();
  private final Set<String> passesOnly = new HashSet<>();
  private final Set<String> fromOlderReleases = new HashSet<>();
  private final InstantSource wallClock;

  public Tickets(Keys keys, InstantSource wallClock) {
    this.wallClock = wallClock;
    try {
      for (JWK key : keys.ticketKeys().getKeys()) {
        TicketAlgorithm algorithm = TicketAlgorithm.of(key);
        verifiers.put(key.getKeyID(), new Checker(algorithm, algorithm.verifier(key)));
        if (TicketKeys.isPassesOnly(key)) {
          passesOnly.add(key.getKeyID());
        }
        if (TicketKeys.isFromOlderRelease(key)) {
          fromOlderReleases.add(key.getKeyID());
        }
      }
    } catch (JOSEException e) {
      throw new BadInputException(
          keys.folder() + ": a ticket key is unusable: " + e.getMessage(), e);
    }
  }

  /**
   * Throws {@link BadInputException}, with the cause, unless the ticket is genuine and, by this
   * machine's clock, may begin a viewing.
   */
  public Ticket verify(String jwt) {
    Ticket ticket = verifySignature(jwt);
    if (isForPassesOnly(ticket.keyId())) {
      throw new BadInputException("the ticket's key is retired");
    }
    ticket.checkWindow(now());
    return ticket;
  }

  /** This machine's wall clock. */
  public Instant now() {
    return wallClock.instant();
  }

  /** Whether the key is retired, so that its tickets begin no viewing. */
  public boolean isForPassesOnly(String keyId) {
    return passesOnly.contains(keyId);
  }

  /** Whether viewings that began under this key may go on. */
  public boolean hasKey(String keyId) {
    return verifiers.containsKey(keyId);
  }

  /** The ids of the keys here that release 0.6.1 or an earlier one made. */
  public Set<String> keysFromOlderReleases() {
    return Collections.unmodifiableSet(fromOlderReleases);
  }

  public Optional<String> newestKey() {
    return verifiers.keySet().stream().max(Comparator.comparingInt(TicketKeys::number));
  }

  /** Whether the key was made after all that are here. */
  public boolean isNewer(String keyId) {
    int number = TicketKeys.number(keyId);
    return verifiers.keySet().stream().allMatch(held -> TicketKeys.number(held) < number);
  }

  /** Does the work of a check on a forged ticket, so that the JVM compiles it before a crowd. */
  public void rehearse() {
    String claims = "{\"sub\":\"v\",\"show\":\"" + Digest.ZERO + "\",\"exp\":1800000000}";
    verifiers.forEach(
        (keyId, verifier) -> {
          byte[] signature = new byte[verifier.algorithm.signatureBytes()];
          Arrays.fill(signature, (byte) 1);
          JWSHeader header = verifier.algorithm.header(keyId);
          String forged =
              header.toBase64URL()
                  + "."
                  + Base64URL.encode(claims)
                  + "."
                  + Base64URL.encode(signature);
          try {
            SignedJWT signed = SignedJWT.parse(forged);
            signed.verify(verifier.key);
            signed.getJWTClaimsSet();
          } catch (ParseException | JOSEException e) {
            throw new IllegalStateException("the forged ticket is malformed", e);
          }
        });
  }

  /** Like {@link #verify}, but leaves the date to the caller. */
  public Ticket verifySignature(String jwt) {
    if (jwt.length() > MAX_LENGTH) {
      throw new BadInputException("a ticket has at most " + MAX_LENGTH + " characters");
    }
    try {
      SignedJWT signed = SignedJWT.parse(jwt);
      String keyId = Objects.requireNonNullElse(signed.getHeader().getKeyID(), "");
      Checker verifier = verifiers.get(keyId);
      if (verifier == null) {
        if (isNewer(keyId)) {
          throw new NewerKeyException(keyId);
        }
        throw new BadInputException("the ticket's key is unknown or retired");
      }
      if (!verifier.algorithm.name().equals(signed.getHeader().getAlgorithm().getName())
          || !signed.verify(verifier.key)) {
        throw new BadInputException("the ticket's signature is wrong");
      }
      JWTClaimsSet claims = signed.getJWTClaimsSet();
      String viewer = claims.getSubject();
      String show = claims.getStringClaim(SHOW_CLAIM);
      Date expires = claims.getExpirationTime();
      if (viewer == null || show == null || expires == null) {
        throw new BadInputException("a ticket needs the claims sub, show and exp");
      }
      String follows = claims.getStringClaim(FOLLOWS_CLAIM);
      String past = Objects.requireNonNullElse(claims.getStringClaim(PAST_CLAIM), "");
      Date opens = claims.getNotBeforeTime();
      return new Ticket(
          viewer,
          Digest.parse(show),
          keyId,
          Objects.requireNonNullElse(claims.getIssuer(), ""),
          opens == null ? Ticket.OPEN : opens.toInstant(),
          expires.toInstant(),
          Objects.requireNonNullElse(claims.getLongClaim(VIEWER_SERIAL_CLAIM), 0L),
          Objects.requireNonNullElse(claims.getLongClaim(SHOW_SERIAL_CLAIM), 0L),
          !Ticket.isNormalForm(viewer) && claims.getClaim(EXACT_NAME_CLAIM) == null,
          Objects.requireNonNullElse(claims.getStringClaim(CLUSTER_CLAIM), ""),
          oldSale(claims),
          epochs(claims),
          extras(claims),
          follows == null ? null : Ticket.Follows.parse(follows, past));
    } catch (ParseException | JOSEException | NullPointerException e) {
      // The library throws the last of these for a header that is the JSON value null.
      throw new BadInputException("the ticket is not a signed JWT", e);
    }
  }

  private static List<Long> epochs(JWTClaimsSet claims) throws ParseException {
    return Objects.requireNonNullElse(claims.getListClaim(EPOCHS_CLAIM), List.of()).stream()
        .filter(Long.class::isInstance)
        .map(Long.class::cast)
        .toList();
  }

  private static Ticket.@Nullable OldSale oldSale(JWTClaimsSet claims) throws ParseException {
    String run = claims.getStringClaim("run");
    Long wallMs = claims.getLongClaim("sold");
    Long uptimeMs = claims.getLongClaim("up");
    return run == null || wallMs == null || uptimeMs == null
        ? null
        : new Ticket.OldSale(run, wallMs, uptimeMs);
  }

  private static Ticket.Extras extras(JWTClaimsSet claims) throws ParseException {
    return new Ticket.Extras(
        Objects.requireNonNullElse(claims.getStringClaim(NEAR_CLAIM), ""),
        Objects.requireNonNullElse(claims.getStringClaim(SHOWING_CLAIM), ""),
        Objects.requireNonNullElse(claims.getLongClaim(START_CLAIM), 0L),
        Optional.ofNullable(claims.getStringClaim(TWIN_CLAIM)).map(Digest::parse),
        Terms.of(claims));
  }
}
