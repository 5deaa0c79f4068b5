package com.lumendome.state.catalogue;

import com.lumendome.control.LogUnavailableException;
import com.lumendome.control.Outcome;
import com.lumendome.control.Proposer;
import com.lumendome.host.Json;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Excerpt;
import com.lumendome.media.VideoCodec;
import java.util.List;
import java.util.Optional;

/** The catalogue as a command sees it. Calls throw {@link LogUnavailableException}. */
public record CatalogueClient(Proposer log) {
  /** A committed change, and the entries that it concerns. */
  public record Done(long index, List<ShowEntry> entries) {
    /** It throws like {@code Outcome.orThrow}. */
    public static Done of(Outcome outcome) {
      Outcome.Committed committed = outcome.orThrow();
      return new Done(committed.index(), List.of(Json.read(committed.result(), ShowEntry[].class)));
    }
  }

  public Done commit(CatalogueChange change) {
    return Done.of(change.proposeTo(log).join());
  }

  /** See {@link ShowCatalogue#named}. */
  public List<ShowEntry> named(String idOrTitle) {
    Outcome outcome = new CatalogueChange.Ask(idOrTitle).proposeTo(log).join();
    if (outcome instanceof Outcome.Unknown(String why)) {
      outcome = new Outcome.NotCommitted(why);
    }
    return List.of(Json.read(outcome.orThrow().result(), ShowEntry[].class));
  }

  /** As {@link #named}, with what goes with the id of an H.264 show. */
  public NamedShows resolve(String idOrTitle) {
    List<ShowEntry> named = named(idOrTitle);
    return named.size() == 1 && named.getFirst().isIn(VideoCodec.H264)
        ? NamedShows.ofH264(named.getFirst(), named(named.getFirst().title()))
        : NamedShows.alone(named);
  }

  /** See {@link ShowCatalogue#version}. */
  public Optional<Version> version(String idOrTitle) {
    return Version.newest(named(idOrTitle))
        .filter(ShowEntry::isKnown)
        .map(show -> Version.of(show, named(show.title())));
  }

  /** Those of all versions of a title, or of one id's version. It throws if there is none. */
  public List<String> toRevoke(String idOrTitle) {
    List<ShowEntry> named = named(idOrTitle).stream().filter(ShowEntry::isKnown).toList();
    if (named.isEmpty()) {
      throw unknown(idOrTitle);
    }
    ShowEntry show = named.getFirst();
    return show.id().equalsIgnoreCase(idOrTitle)
        ? Version.of(show, named(show.title())).toRevoke(show.id())
        : named.stream().map(ShowEntry::id).toList();
  }

  /** The ids of {@link NamedShows#withTwins}, of which there is at least one. */
  public List<String> ids(String idOrTitle) {
    List<String> ids = resolve(idOrTitle).withTwins().stream().map(ShowEntry::id).toList();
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
