package com.lumendome.cli.shows;

import com.lumendome.origin.storage.UnfinishedShow;
import com.lumendome.state.catalogue.CatalogueChange;
import com.lumendome.state.catalogue.CatalogueChange.Remnant;
import com.lumendome.state.catalogue.ShowEntry;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The versions that an unpublishing of an id or a title takes down. */
public record Takedown(String show, List<ShowEntry> versions) {
  /** Twins go as remnants, since what an id stands for in a stored change must never widen. */
  public CatalogueChange change(List<UnfinishedShow> unfinished, Instant now) {
    Stream<Remnant> known =
        versions.stream().map(it -> new Remnant(it.id(), it.title(), List.of()));
    Stream<Remnant> stored =
        unfinished.stream()
            .filter(this::concerns)
            .map(
                copy ->
                    new Remnant(
                        copy.id(),
                        copy.title(),
                        Optional.ofNullable(copy.date()).stream().toList()));
    return new CatalogueChange.Unpublish(
        show,
        Stream.concat(stored, known.filter(it -> !it.title().equals(show))).distinct().toList(),
        now);
  }

  boolean hasVersionOnSale() {
    return versions.stream().anyMatch(ShowEntry::sellable);
  }

  boolean concerns(UnfinishedShow copy) {
    return !show.isEmpty()
        && (copy.title().equals(show)
            || copy.id().equalsIgnoreCase(show)
            || versions.stream().anyMatch(it -> it.id().equals(copy.id())));
  }
}
