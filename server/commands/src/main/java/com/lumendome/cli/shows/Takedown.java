package com.lumendome.cli.shows;

import com.lumendome.media.BadInputException;
import com.lumendome.media.VideoCodec;
import com.lumendome.node.catalogue.CatalogueChange;
import com.lumendome.node.catalogue.CatalogueChange.Remnant;
import com.lumendome.node.catalogue.CatalogueClient;
import com.lumendome.node.catalogue.ShowEntry;
import com.lumendome.node.config.Member;
import com.lumendome.node.http.OperatorClient;
import com.lumendome.node.ops.NodePoll;
import com.lumendome.node.showings.Showing;
import com.lumendome.origin.ShowingOffice;
import com.lumendome.origin.UnfinishedShow;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The versions that an unpublishing of an id or a title takes down. */
record Takedown(String show, List<ShowEntry> versions) {
  /** An AV1 twin goes with the last H.264 version of its film. */
  static Takedown of(String show, CatalogueClient catalogue) {
    List<ShowEntry> all = catalogue.withTwins(show);
    List<ShowEntry> byId = all.stream().filter(it -> it.id().equalsIgnoreCase(show)).toList();
    boolean filmStays =
        byId.stream()
            .flatMap(it -> catalogue.encodingsOf(it, VideoCodec.H264).stream())
            .anyMatch(other -> other.sellable() && !other.id().equalsIgnoreCase(show));
    return new Takedown(show, filmStays ? byId : all);
  }

  /** Throws if a public showing of one is not over. Origins that are silent hold nothing up. */
  void checkShowings(List<Member> origins, OperatorClient client) {
    List<String> names =
        NodePoll.ask(origins, id -> client.get(id, ShowingOffice.PATH, Showing[].class)).stream()
            .flatMap(answer -> Stream.ofNullable(answer.value()).flatMap(Stream::of))
            .filter(this::strands)
            .map(Showing::name)
            .distinct()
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

  private boolean strands(Showing showing) {
    return versions.stream()
        .anyMatch(
            it ->
                it.id().equals(showing.show())
                    && !it.unpublished()
                    && showing.start().plusSeconds(it.seconds()).isAfter(Instant.now()));
  }
}
