package com.lumendome.web;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.keys.Keys;
import com.lumendome.keys.Privilege;
import com.lumendome.media.Digest;
import java.util.stream.Stream;

/**
 * Who may read the dashboard: holders of a token that it holds itself, or of its key.
 *
 * @param operatorToken with which it asks the nodes: the operator's if that is here, or else the
 *     metrics token
 * @param metricsToken the metrics token if that is here, or else the same
 */
record Credential(String operatorToken, String metricsToken) {
  static Credential in(Keys keys) {
    String asked = keys.tokenFor(Privilege.METRICS);
    return new Credential(asked, keys.token(Privilege.METRICS).orElse(asked));
  }

  /**
   * Goes in the sign-in link, and so into terminals and browser histories. No node accepts it, and
   * it ends when the token is replaced.
   */
  String linkKey() {
    return digest("dashboard " + operatorToken).toString();
  }

  /** Compares digests, so the time that it takes says nothing about the secret. */
  boolean admits(String given) {
    return Stream.of(linkKey(), operatorToken, metricsToken)
        .map(Credential::digest)
        .anyMatch(digest(given)::equals);
  }

  private static Digest digest(String text) {
    return Digest.of(text.getBytes(UTF_8));
  }
}
