package com.lumendome.state.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.keys.Terms;
import com.lumendome.keys.Ticket;
import com.lumendome.media.Digest;
import java.text.Normalizer;
import java.util.List;
import java.util.stream.Stream;

/**
 * Names whose tickets a revocation ends. Revocations lie on many disks, so a key holds a digest of
 * the viewer's name, and not the name. Earlier releases stored keys of the same form.
 */
public final class RevocationKey {
  private RevocationKey() {}

  /** For all of the viewer's tickets. */
  public static String of(String viewer) {
    return Digest.of(viewer.getBytes(UTF_8)) + (Ticket.isNormalForm(viewer) ? "" : "=");
  }

  /** For the viewer's tickets to one show. */
  public static String of(String viewer, String showId) {
    return of(viewer) + "/" + showId;
  }

  /** For a log. */
  public static String describe(String key) {
    return key.replaceFirst("^(.{12}).{52}", "viewer $1")
        .replace("/", " in show ")
        .replaceAll("\\p{Cc}", "?");
  }

  /** The digests of the keys that cover this ticket. */
  public static List<Digest> covering(Ticket ticket) {
    Stream<String> names =
        ticket.lookalikesCount()
            ? Stream.of(ticket.viewer(), Normalizer.normalize(ticket.viewer(), Normalizer.Form.NFC))
            : Stream.of(ticket.viewer());
    List<Digest> shows = ticket.cameras().stream().flatMap(Terms.Camera::encodings).toList();
    return names
        .flatMap(
            name ->
                Stream.concat(
                    Stream.of(of(name)), shows.stream().map(show -> of(name, show.toString()))))
        .map(RevocationTable::digest)
        .toList();
  }
}
