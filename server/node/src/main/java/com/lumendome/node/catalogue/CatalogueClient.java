package com.lumendome.node.catalogue;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Excerpt;
import com.lumendome.node.control.LogUnavailableException;
import com.lumendome.node.control.Outcome;
import com.lumendome.node.control.Proposer;
import com.lumendome.node.http.Json;
import java.util.List;

/** The catalogue as a command sees it. Calls throw {@link LogUnavailableException}. */
public record CatalogueClient(Proposer log) {
  /** A committed change, and the entries that it concerns. */
  public record Done(long index, List<ShowEntry> entries) {}

  public Done commit(CatalogueChange change) {
    Outcome.Committed committed = change.proposeTo(log).join().orThrow();
    return new Done(committed.index(), List.of(Json.read(committed.result(), ShowEntry[].class)));
  }

  /** See {@link ShowCatalogue#named}. */
  public List<ShowEntry> named(String idOrTitle) {
    Outcome outcome = new CatalogueChange.Ask(idOrTitle).proposeTo(log).join();
    if (outcome instanceof Outcome.Unknown(String why)) {
      outcome = new Outcome.NotCommitted(why);
    }
    return List.of(Json.read(outcome.orThrow().result(), ShowEntry[].class));
  }

  /** The ids that an id or a title stands for, of which there is at least one. */
  public List<String> ids(String idOrTitle) {
    List<String> ids = named(idOrTitle).stream().map(ShowEntry::id).toList();
    if (ids.isEmpty()) {
      throw unknown(idOrTitle);
    }
    return ids;
  }

  public static BadInputException unknown(String idOrTitle) {
    return new BadInputException(
        "no show has the id or title '" + Excerpt.of(idOrTitle) + "'; see 'lumen shows'");
  }
}
