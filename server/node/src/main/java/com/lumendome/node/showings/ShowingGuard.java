package com.lumendome.node.showings;

import com.lumendome.media.BadInputException;
import com.lumendome.node.catalogue.CatalogueChange;
import com.lumendome.node.catalogue.CatalogueChange.Remnant;
import com.lumendome.node.catalogue.CatalogueChange.Unpublish;
import com.lumendome.node.catalogue.ShowCatalogue;
import com.lumendome.node.catalogue.ShowEntry;
import com.lumendome.node.control.history.ControlState;
import com.lumendome.node.control.history.LogChange;
import com.lumendome.node.http.Json;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Keeps a public showing and the unpublishing of its show from both succeeding. Each proposer looks
 * for the other change first, and the log's leader vetoes one whose look is out of date. The parts
 * cannot do that, since a stored change must do what it does in release 0.6.0.
 */
public final class ShowingGuard {
  private final ShowCatalogue catalogue;
  private final Showings showings;
  private final long lookedAt;
  private final Optional<Showing> schedule;
  private final Optional<Unpublish> unpublish;

  /** For a change that is proposed to the leader, which has this state. */
  public ShowingGuard(ControlState state, LogChange change) {
    catalogue = state.part(ShowCatalogue.KIND);
    showings = state.part(Showings.KIND);
    lookedAt = change.after();
    schedule = publicShowingIn(change);
    unpublish = unpublishingIn(change);
  }

  /** Why the change must be refused. */
  public Optional<String> objection() {
    return schedule
        .filter(showing -> catalogue.listing(showing.show()).unpublished())
        .map(_ -> "nothing was scheduled, since the show has just been unpublished")
        .or(
            () ->
                unpublish
                    .flatMap(this::unseenShowing)
                    .map(Showing::name)
                    .map("nothing was unpublished, since the showing %s is new"::formatted));
  }

  /** Whether any of these changes, which are not applied yet, could lead to an objection. */
  public boolean mustWaitFor(Stream<LogChange> pending) {
    return (schedule.isPresent() || unpublish.isPresent()) && pending.anyMatch(this::dependsOn);
  }

  /** Until its term has begun, a leader's state may lack even what the proposer has seen. */
  private boolean dependsOn(LogChange other) {
    return other.beginsTerm()
        || clash(schedule, unpublishingIn(other))
        || clash(publicShowingIn(other), unpublish);
  }

  private boolean clash(Optional<Showing> showing, Optional<Unpublish> takedown) {
    return showing.isPresent() && takedown.isPresent() && concerns(takedown.get(), showing.get());
  }

  private Optional<Showing> unseenShowing(Unpublish takedown) {
    return showings.toPlace().stream()
        .filter(it -> showings.indexOf(it) > lookedAt && concerns(takedown, it))
        .findFirst();
  }

  /** Any version of the title counts, since a showing's tickets may name a twin. */
  private boolean concerns(Unpublish takedown, Showing showing) {
    ShowEntry shown = catalogue.listing(showing.show());
    return Stream.concat(
            catalogue.named(takedown.show()).stream(),
            takedown.remnants().stream().map(Remnant::id).map(catalogue::listing))
        .anyMatch(gone -> gone.title().equals(shown.title()));
  }

  private static Optional<Showing> publicShowingIn(LogChange change) {
    return read(change, Showings.KIND.name(), Showings.Change.class)
        .map(Showings.Change::schedule)
        .filter(showing -> !showing.unlisted());
  }

  private static Optional<Unpublish> unpublishingIn(LogChange change) {
    return read(change, ShowCatalogue.KIND.name(), CatalogueChange.class)
        .filter(Unpublish.class::isInstance)
        .map(Unpublish.class::cast);
  }

  private static <T> Optional<T> read(LogChange change, String part, Class<T> type) {
    try {
      return change.part().equals(part)
          ? Optional.of(Json.read(change.bytes(), type))
          : Optional.empty();
    } catch (BadInputException refusedByItsPart) {
      return Optional.empty();
    }
  }
}
