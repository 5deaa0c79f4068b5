package com.lumendome.cli.shows;

import com.lumendome.node.catalogue.CatalogueClient;
import com.lumendome.node.control.ChangeId;
import com.lumendome.node.control.ControlClient;
import com.lumendome.node.control.Outcome;
import com.lumendome.node.showings.Showing;
import com.lumendome.node.showings.ShowingGuard;
import com.lumendome.origin.UnfinishedShow;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * A committed {@link Takedown}.
 *
 * @param sawShowings whether a node said which showings there are
 */
public record Unpublishing(CatalogueClient.Done done, boolean sawShowings) {
  /** A try is repeated only if another showing of the title was scheduled during it. */
  private static final int TRIES = 5;

  /**
   * Throws if a showing holds it up. Each try takes its id before it reads the showings, so that
   * the {@link ShowingGuard} vetoes it if it has missed one.
   */
  public static Unpublishing commit(
      String show,
      List<UnfinishedShow> unfinished,
      ControlClient log,
      Supplier<Optional<List<Showing>>> askShowings) {
    CatalogueClient catalogue = new CatalogueClient(log);
    for (int tried = 1; ; tried++) {
      ChangeId id = log.newChangeId();
      log.requirePastGate("unpublishing");
      Optional<List<Showing>> showings = askShowings.get();
      Takedown takedown = new Takedown(show, catalogue.resolve(show).toUnpublish());
      showings.ifPresent(all -> takedown.checkShowings(all, catalogue));
      Outcome outcome = takedown.change(unfinished).proposeTo(log.under(id)).join();
      if (!(outcome instanceof Outcome.Refused) || tried == TRIES) {
        return new Unpublishing(CatalogueClient.Done.of(outcome), showings.isPresent());
      }
    }
  }
}
