package com.lumendome.node.catalogue;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Excerpt;
import com.lumendome.media.VideoCodec;
import com.lumendome.node.control.LogUnavailableException;
import com.lumendome.node.control.Outcome;
import com.lumendome.node.control.Proposer;
import com.lumendome.node.http.Json;
import java.util.List;
import java.util.stream.Stream;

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

  /** The versions of its title that were encoded from the same film, unpublished or not. */
  public List<ShowEntry> encodingsOf(ShowEntry show, VideoCodec codec) {
    FilmCoding film = show.film();
    return film == null
        ? List.of()
        : named(show.title()).stream()
            .filter(it -> new FilmCoding(film.source(), codec).equals(it.film()))
            .toList();
  }

  /**
   * As {@link #named}, and for the id of an H.264 show also its twins in AV1, under whose ids a
   * part of its viewers are known. An AV1 id stands for itself alone.
   */
  public List<ShowEntry> withTwins(String idOrTitle) {
    List<ShowEntry> named = named(idOrTitle);
    return named.size() != 1 || !isIn(VideoCodec.H264, named.getFirst())
        ? named
        : Stream.concat(named.stream(), encodingsOf(named.getFirst(), VideoCodec.AV1).stream())
            .toList();
  }

  /**
   * For an H.264 show's id, the unpublished AV1 versions of its title that now pair with none. It
   * may have been their twin, before it returned from a retagged file.
   */
  public List<String> formerTwins(String id) {
    return named(id).stream()
        .filter(show -> show.id().equalsIgnoreCase(id) && isIn(VideoCodec.H264, show))
        .flatMap(show -> named(show.title()).stream().filter(it -> it.seconds() == show.seconds()))
        .filter(
            it ->
                it.unpublished()
                    && isIn(VideoCodec.AV1, it)
                    && encodingsOf(it, VideoCodec.H264).isEmpty())
        .map(ShowEntry::id)
        .toList();
  }

  private static boolean isIn(VideoCodec codec, ShowEntry show) {
    FilmCoding film = show.film();
    return film != null && film.codec() == codec;
  }

  /** The ids of {@link #withTwins}, of which there is at least one. */
  public List<String> ids(String idOrTitle) {
    List<String> ids = withTwins(idOrTitle).stream().map(ShowEntry::id).toList();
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
