package com.lumendome.state.catalogue;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Which versions were made from which, and so how a title's shows are ordered. */
public record Lineage(ShowCatalogue catalogue) {
  /** So many earlier versions may have been the source of a show of release 0.7.0. */
  private static final int MOST_POSSIBLE_SOURCES = 16;

  /** One correction. */
  public record Step(ShowEntry made, CorrectionRecipe recipe, ShowEntry source) {}

  /**
   * The corrections that have led to a show's film, the last first. They may form a circle, as when
   * a sound is replaced and then put back.
   */
  public List<Step> of(ShowEntry show) {
    List<Step> steps = new ArrayList<>();
    Set<String> seen = new HashSet<>();
    addSteps(show, steps, seen);
    for (int next = 0; next < steps.size(); next++) {
      addSteps(steps.get(next).source, steps, seen);
    }
    return steps;
  }

  private void addSteps(ShowEntry show, List<Step> steps, Set<String> seen) {
    if (seen.contains(show.id())) {
      return;
    }
    // The show's own come first, since another encoding may be a trial that was withdrawn.
    for (ShowEntry made :
        Stream.concat(Stream.of(show), catalogue.versions(show.title()).stream()).toList()) {
      if (made.isOfSameFilm(show) && seen.add(made.id())) {
        for (CorrectionRecipe recipe : made.recipes()) {
          steps.add(new Step(made, recipe, catalogue.listing(recipe.from())));
        }
      }
    }
  }

  /**
   * The shows on sale that a publish of this one must stay behind, the newest first. A publish
   * makes its film the newest, unless it only concerns a further codec, or a correction of that
   * film is on sale, whose cut it would undo. The film then keeps its place.
   */
  List<ShowEntry> ahead(ShowEntry show) {
    List<ShowEntry> ofTitle = catalogue.versions(show.title());
    List<ShowEntry> sellable = ofTitle.stream().filter(ShowEntry::sellable).toList();
    List<ShowEntry> own = sellable.stream().filter(show::isOfSameFilm).toList();
    boolean isFurtherCodec =
        !own.isEmpty()
            && (!Version.of(show, ofTitle).show().equals(show)
                || own.stream().noneMatch(show::hasSameCodec));
    List<ShowEntry> later = sellable.stream().takeWhile(it -> !own.contains(it)).toList();
    List<ShowEntry> corrections = later.stream().filter(it -> stemsFrom(it, show)).toList();
    return isFurtherCodec || !(own.isEmpty() || corrections.isEmpty()) ? later : corrections;
  }

  private boolean stemsFrom(ShowEntry later, ShowEntry earlier) {
    return of(later).stream().anyMatch(step -> step.source.isOfSameFilm(earlier));
  }

  /** The entries that change, so that a show comes just after the oldest of those ahead of it. */
  List<ShowEntry> placed(ShowEntry show, List<ShowEntry> ahead) {
    if (ahead.isEmpty()) {
      return List.of(show);
    }
    ShowEntry oldest = ahead.getLast();
    ShowEntry before = catalogue.listing(show.id());
    if (before.sellable()) {
      return List.of(show.publishedAt(before.published()));
    }
    List<ShowEntry> changed = new ArrayList<>(List.of(show.publishedAt(oldest.published())));
    for (ShowEntry it : catalogue.versions(show.title()).reversed()) {
      if (it.sellable()
          && ShowEntry.NEWEST_FIRST.compare(it, oldest) <= 0
          && !it.published().isAfter(changed.getLast().published())) {
        changed.add(it.publishedAt(changed.getLast().published().plusNanos(1)));
      }
    }
    return changed;
  }

  /**
   * For a catalogue of release 0.7.0. A correction is never longer than its source, and came after
   * it.
   */
  ShowEntry withPossibleSources(ShowEntry show) {
    Stream<ShowEntry> earlier =
        catalogue.versions(show.title()).stream()
            // Unpublishing may have given one a later date.
            .filter(it -> it.unpublished() || ShowEntry.NEWEST_FIRST.compare(it, show) > 0);
    return show.film() == null
        ? show
        : show.madeBy(
            earlier
                .filter(it -> it.film() != null && !it.isOfSameFilm(show))
                .filter(it -> it.seconds() >= show.seconds() && it.hasSameCodec(show))
                .limit(MOST_POSSIBLE_SOURCES)
                .map(it -> new CorrectionRecipe(it.id(), null, null))
                .toList());
  }
}
