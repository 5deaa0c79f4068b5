package com.lumendome.state.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.keys.Terms;
import com.lumendome.keys.Ticket;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import java.text.Normalizer;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Names whose tickets a revocation ends. Revocations lie on many disks, so a key holds a digest of
 * the viewer's name, and not the name. Earlier releases stored keys of the same form.
 */
public final class RevocationKey {
  private static final String ORDER = "order ";

  private RevocationKey() {}

  /** For all of the viewer's tickets. */
  public static String of(String viewer) {
    return Digest.of(viewer.getBytes(UTF_8)) + (Ticket.isNormalForm(viewer) ? "" : "=");
  }

  /** For the viewer's tickets to one show. */
  public static String of(String viewer, String showId) {
    return of(viewer) + "/" + showId;
  }

  /** For the tickets that were sold under a shop's number. */
  public static String ofOrder(String order) {
    return ORDER + Digest.of(order.getBytes(UTF_8));
  }

  /**
   * For an order, or for a viewer and perhaps a show, as somebody has named them.
   *
   * @param ids gives all that a show's id or title stands for
   */
  public static List<String> allOf(
      @Nullable String order,
      @Nullable String viewer,
      @Nullable String show,
      Function<String, List<String>> ids) {
    if (order != null && viewer == null && show == null) {
      return List.of(ofOrder(Ticket.checkName("an order's number", order)));
    }
    if (order != null || viewer == null) {
      throw new BadInputException("name either an order, or a viewer and perhaps a show");
    }
    Ticket.checkViewer(viewer);
    return show == null
        ? List.of(of(viewer))
        : ids.apply(show).stream().map(id -> of(viewer, id)).toList();
  }

  /** For a log. */
  public static String describe(String key) {
    if (key.startsWith(ORDER)) {
      return "%.18s".formatted(key);
    }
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
    Stream<String> ofViewer =
        names.flatMap(
            name ->
                Stream.concat(
                    Stream.of(of(name)), shows.stream().map(show -> of(name, show.toString()))));
    Stream<String> order = Stream.of(ticket.terms().order()).filter(it -> !it.isEmpty());
    return Stream.concat(ofViewer, order.map(RevocationKey::ofOrder))
        .map(RevocationTable::digest)
        .toList();
  }
}
