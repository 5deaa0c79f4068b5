package com.lumendome.state.catalogue;

import com.lumendome.control.ControlView;
import com.lumendome.media.BadInputException;
import com.lumendome.media.VideoCodec;
import java.time.Instant;
import java.util.List;

/** Keeps an unpublishing from leaving a public showing without its show. It runs in the log. */
public final class StrandedShowings {
  private StrandedShowings() {}

  /**
   * Throws if a showing of one of these versions is not over. A twin in AV1 may go alone until the
   * lobby opens, since only a viewer who has begun in AV1 cannot fall back on H.264.
   *
   * @param show the id or title that the operator named
   */
  public static void refuse(ControlView state, String show, List<ShowEntry> going, Instant now) {
    ShowCatalogue catalogue = state.part(ShowCatalogue.KIND);
    List<ShowEntry> partners =
        going.stream()
            .filter(it -> it.id().equalsIgnoreCase(show) && it.sellable())
            .filter(it -> it.isIn(VideoCodec.AV1))
            .flatMap(
                it -> ShowCatalogue.encodingsOf(it, VideoCodec.H264, catalogue.named(it.title())))
            .toList();
    List<String> names =
        state.part(Showings.KIND).toPlace().stream()
            .filter(it -> needs(it, going, now) || (isOpen(it, now) && needs(it, partners, now)))
            .map(Showing::name)
            .toList();
    if (!names.isEmpty()) {
      throw new BadInputException(
          "nothing was unpublished, since showings of this version are not over: %s. End each with 'lumen showing cancel' first"
              .formatted(String.join(", ", names)));
    }
  }

  private static boolean isOpen(Showing showing, Instant now) {
    return showing.start().minusSeconds(showing.lobbyS()).isBefore(now);
  }

  private static boolean needs(Showing showing, List<ShowEntry> shows, Instant now) {
    return shows.stream()
        .anyMatch(
            it ->
                it.id().equals(showing.show())
                    && !it.unpublished()
                    && showing.start().plusSeconds(it.seconds()).isAfter(now));
  }
}
