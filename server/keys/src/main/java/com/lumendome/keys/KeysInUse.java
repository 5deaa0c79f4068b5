package com.lumendome.keys;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.media.Digest;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Names a node's keys, so that a command can tell whether new ones have reached it.
 *
 * @param certificate its serial number; absent without TLS
 * @param credentials equal for equal sets of accepted credentials
 * @param ticketKey the id of the newest one whose tickets it can check
 */
public record KeysInUse(
    @Nullable String certificate, String credentials, @Nullable String ticketKey) {
  private static final int DIGEST_CHARS = 16;

  public static String serialOf(X509Certificate certificate) {
    return certificate.getSerialNumber().toString(16);
  }

  public static String nameOf(Collection<Digest> credentials) {
    String all =
        credentials.stream()
            .map(Digest::toString)
            .distinct()
            .sorted()
            .collect(Collectors.joining());
    return Digest.of(all.getBytes(UTF_8)).toString().substring(0, DIGEST_CHARS);
  }
}
