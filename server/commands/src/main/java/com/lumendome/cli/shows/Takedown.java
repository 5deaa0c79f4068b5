package com.lumendome.cli.shows;

import com.lumendome.media.BadInputException;
import com.lumendome.node.catalogue.CatalogueChange;
import com.lumendome.node.catalogue.CatalogueChange.Remnant;
import com.lumendome.node.catalogue.ShowEntry;
import com.lumendome.node.showings.Showing;
import com.lumendome.origin.UnfinishedShow;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The versions that an unpublishing of an id or a title takes down. */
record Takedown(String show, List<ShowEntry> versions) {
  /** Throws if a showing of one is not over. */
  void checkShowings(List<Showing> showings) {
    List<String> names = showings.stream().filter(this::strands).map(Showing::name).toList();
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

  private boolean strands(Showing showing) {
    return versions.stream()
        .anyMatch(
            it ->
                it.id().equals(showing.show())
                    && !it.unpublished()
                    && showing.start().plusSeconds(it.seconds()).isAfter(Instant.now()));
  }
}
