package com.lumendome.cli.shows;

import com.lumendome.media.BadInputException;
import com.lumendome.media.VideoCodec;
import com.lumendome.node.catalogue.CatalogueChange;
import com.lumendome.node.catalogue.CatalogueChange.Remnant;
import com.lumendome.node.catalogue.CatalogueClient;
import com.lumendome.node.catalogue.ShowCatalogue;
import com.lumendome.node.catalogue.ShowEntry;
import com.lumendome.node.showings.Showing;
import com.lumendome.origin.UnfinishedShow;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The versions that an unpublishing of an id or a title takes down. */
record Takedown(String show, List<ShowEntry> versions) {
  /**
   * Throws if a showing of one is not over. A twin in AV1 may go alone until the lobby opens, since
   * only a viewer who has begun in AV1 cannot fall back on H.264.
   */
  void checkShowings(List<Showing> showings, CatalogueClient catalogue) {
    List<Showing> open =
        showings.stream()
            .filter(it -> it.start().minusSeconds(it.lobbyS()).isBefore(Instant.now()))
            .toList();
    List<ShowEntry> partners = open.isEmpty() ? List.of() : partners(catalogue);
    List<String> names =
        Stream.concat(
                showings.stream().filter(it -> strands(it, versions)),
                open.stream().filter(it -> strands(it, partners)))
            .distinct()
            .map(Showing::name)
            .toList();
    if (!names.isEmpty()) {
      throw new BadInputException(
          "nothing was unpublished, since showings of this version are not over: %s. End each with 'lumen showing cancel' first"
              .formatted(String.join(", ", names)));
    }
  }

  /** Twins go as remnants, since what an id stands for in a stored change must never widen. */
  CatalogueChange change(List<UnfinishedShow> unfinished) {
    Stream<Remnant> known =
        versions.stream().map(it -> new Remnant(it.id(), it.title(), List.of()));
    Stream<Remnant> stored =
        unfinished.stream()
            .filter(
                copy ->
                    !show.isEmpty()
                        && (copy.title().equals(show)
                            || copy.id().equalsIgnoreCase(show)
                            || versions.stream().anyMatch(it -> it.id().equals(copy.id()))))
            .map(
                copy ->
                    new Remnant(
                        copy.id(),
                        copy.title(),
                        Optional.ofNullable(copy.date()).stream().toList()));
    return new CatalogueChange.Unpublish(
        show,
        Stream.concat(stored, known.filter(it -> !it.title().equals(show))).distinct().toList());
  }

  /** If an AV1 show goes alone, the shows whose tickets may name it as their twin. */
  private List<ShowEntry> partners(CatalogueClient catalogue) {
    return versions.stream()
        .filter(it -> it.id().equalsIgnoreCase(show) && it.sellable() && it.isIn(VideoCodec.AV1))
        .flatMap(it -> ShowCatalogue.encodingsOf(it, VideoCodec.H264, catalogue.named(it.title())))
        .toList();
  }

  private static boolean strands(Showing showing, List<ShowEntry> shows) {
    return shows.stream()
        .anyMatch(
            it ->
                it.id().equals(showing.show())
                    && !it.unpublished()
                    && showing.start().plusSeconds(it.seconds()).isAfter(Instant.now()));
  }
}
