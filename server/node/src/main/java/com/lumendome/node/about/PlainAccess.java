package com.lumendome.node.about;

import com.lumendome.config.ClusterFile;
import com.lumendome.keys.Ticket;
import com.lumendome.media.range.ShowRange;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Which tickets get a show's plain rendition, where, and how much of it. */
public final class PlainAccess {
  public static final String PATH = "/v1/plain";
  public static final String MASTER = "master.m3u8";

  /** That of a GOP, and of every file of a rendition but its last. */
  public static final int SEGMENT_S = 4;

  private PlainAccess() {}

  /** Why it gets none, if a term of the ticket could not be kept there. */
  public static Optional<String> refusal(Ticket ticket, int showSeconds) {
    String why =
        !ticket.terms().countries().isEmpty()
            ? "a CDN hides the viewer's country"
            : !ticket.extras().showing().isEmpty()
                ? "it would not keep step with the showing"
                : segments(ticket.terms().range(), showSeconds).isEmpty()
                    ? "its range is too short"
                    : "";
    return why.isEmpty()
        ? Optional.empty()
        : Optional.of("this ticket has no plain rendition, since " + why);
  }

  /** The numbers of those that lie wholly within the range. */
  public static List<Integer> segments(ShowRange range, int showSeconds) {
    int until =
        range.untilS() >= showSeconds
            ? Math.ceilDiv(showSeconds, SEGMENT_S)
            : range.untilS() / SEGMENT_S;
    return IntStream.range(Math.ceilDiv(range.fromS(), SEGMENT_S), until).boxed().toList();
  }

  /** The playlist to give a player. */
  public static String url(ClusterFile cluster, String ticket, int camera) {

    String base =
        cluster
            .settings()
            .plainUrl()
            .orElseGet(
                () ->
                    (cluster.settings().tls() ? "https://" : "http://")
                        + cluster.origins().getFirst().address());
    return base + PATH + "/" + ticket + "/" + camera + "/" + MASTER;
  }
}
