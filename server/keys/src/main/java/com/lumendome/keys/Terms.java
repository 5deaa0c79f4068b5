package com.lumendome.keys;

import com.lumendome.media.Digest;
import com.lumendome.media.range.ShowRange;
import com.nimbusds.jwt.JWTClaimsSet;
import java.text.ParseException;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * What a shop has added to a ticket, or taken from it.
 *
 * @param order the shop's own number for the sale, or empty
 * @param cameras those after the ticket's own show, which is camera 0
 * @param ends when every viewing stops, if that is sooner than usual
 * @param countries where the viewer may be, in ISO 3166 codes; anywhere if empty
 */
public record Terms(
    String order,
    List<Camera> cameras,
    ShowRange range,
    Optional<Instant> ends,
    List<String> countries) {
  public static final Terms NONE =
      new Terms("", List.of(), ShowRange.WHOLE, Optional.empty(), List.of());

  /** Names the JWS header that makes a verifier refuse limits which it does not know. */
  static final String CRITICAL = "limits";

  /** A show, and the same film in AV1. */
  public record Camera(Digest show, Optional<Digest> twin) {
    public Stream<Digest> encodings() {
      return Stream.concat(Stream.of(show), twin.stream());
    }
  }

  public Terms {
    cameras = List.copyOf(cameras);
    countries = List.copyOf(countries);
  }

  /** Whether to ignore these terms would give a viewer more than was sold. */
  boolean limits() {
    return !range.isWhole() || ends.isPresent() || !countries.isEmpty();
  }

  /** A null claim is left out. */
  JWTClaimsSet.Builder addTo(JWTClaimsSet.Builder claims) {
    return claims
        .claim("order", order.isEmpty() ? null : order)
        .claim("cameras", cameras.isEmpty() ? null : cameras.stream().map(Terms::claim).toList())
        .claim("from_s", range.isWhole() ? null : range.fromS())
        .claim("until_s", range.isWhole() ? null : range.untilS())
        .claim("ends", ends.map(Instant::getEpochSecond).orElse(null))
        .claim("countries", countries.isEmpty() ? null : countries);
  }

  static Terms of(JWTClaimsSet claims) throws ParseException {
    Integer fromS = claims.getIntegerClaim("from_s");
    Integer untilS = claims.getIntegerClaim("until_s");
    return new Terms(
        Objects.requireNonNullElse(claims.getStringClaim("order"), ""),
        Objects.requireNonNullElse(claims.getListClaim("cameras"), List.of()).stream()
            .map(it -> camera((Map<?, ?>) it))
            .toList(),
        fromS == null || untilS == null ? ShowRange.WHOLE : new ShowRange(fromS, untilS),
        Optional.ofNullable(claims.getLongClaim("ends")).map(Instant::ofEpochSecond),
        Objects.requireNonNullElse(claims.getStringListClaim("countries"), List.of()));
  }

  /** An id is not named {@code show} here, since players look for the first claim of that name. */
  private static Map<String, String> claim(Camera camera) {
    Map<String, String> claim = new LinkedHashMap<>();
    claim.put("id", camera.show.toString());
    camera.twin.ifPresent(twin -> claim.put("av1", twin.toString()));
    return claim;
  }

  private static Camera camera(Map<?, ?> claim) {
    return new Camera(
        Digest.parse(String.valueOf(claim.get("id"))),
        Optional.ofNullable((String) claim.get("av1")).map(Digest::parse));
  }
}
