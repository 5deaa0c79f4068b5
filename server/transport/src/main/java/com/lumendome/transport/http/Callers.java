package com.lumendome.transport.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.config.Role;
import com.lumendome.keys.Privilege;
import com.lumendome.transport.peers.Membership;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.Base64;
import java.util.Optional;
import java.util.stream.Stream;

/** Decides whether the sender of a request has an {@link Access} level. */
final class Callers {
  private Callers() {}

  static boolean admits(Access access, Membership known, Channel channel, HttpHeaders headers) {
    Privilege needed = access.needed;
    return access == Access.PUBLIC
        || (access.forNodes && known.isNode(channel))
        || (access == Access.REGISTRAR && known.isNodeWithRole(channel, Role.REGISTRAR))
        || (access == Access.ORIGIN_OR_OPERATOR && known.isNodeWithRole(channel, Role.ORIGIN))
        || (access == Access.CERTIFIED_ORIGIN_OR_REPORTS
            && known.isNode(channel)
            && known.isCertifiedAs(channel, Role.ORIGIN))
        || (access == Access.NODE_OR_FORMER_STORE && known.isCertifiedAs(channel, Role.TRACES))
        || (access == Access.CERTIFIED
            && Stream.of(Role.values()).anyMatch(role -> known.isCertifiedAs(channel, role)))
        || (needed != null
            && privilege(known, headers).filter(held -> held.allows(needed)).isPresent());
  }

  /** Throws the refusal, unless the caller is admitted. */
  static void authorize(Access access, Membership known, Channel channel, HttpHeaders headers) {
    if (!admits(access, known, channel, headers)) {
      if (access.needed == null) {
        throw new HttpError(403, "only nodes of this cluster may ask for this");
      }
      throw privilege(known, headers)
          .map(
              held ->
                  new HttpError(
                      403, "this takes the " + access.needed + " credential, not that for " + held))
          .orElseGet(
              () ->
                  new HttpError(
                      401,
                      "the operator credential is missing or wrong"
                          + (access.needed == Privilege.OPERATOR
                              ? ""
                              : "; that for " + access.needed + " would do too")));
    }
    // A browser repeats basic authentication by itself, even for a form on another site.
    String origin = headers.get("origin");
    if (access != Access.PUBLIC
        && origin != null
        && !origin.endsWith("://" + headers.get("host"))) {
      throw new HttpError(403, "requests from other sites' pages are refused");
    }
  }

  private static Optional<Privilege> privilege(Membership known, HttpHeaders headers) {
    String[] words = headers.get("authorization", "").split(" +", 2);
    String given = words[words.length - 1];
    if (!words[0].equalsIgnoreCase("basic")) {
      return known.privilegeOf(given);
    }
    try {
      String userAndPassword = new String(Base64.getDecoder().decode(given), UTF_8);
      return known.privilegeOf(userAndPassword.substring(userAndPassword.indexOf(':') + 1));
    } catch (IllegalArgumentException notBase64) {
      return Optional.empty();
    }
  }
}
