package com.lumendome.storefront;

import com.lumendome.edge.viewings.archive.FoundViewings;
import com.lumendome.edge.viewings.archive.PlayedSeconds.Part;
import com.lumendome.edge.viewings.archive.ViewingRecord;
import com.lumendome.state.catalogue.ShowEntry;
import com.lumendome.state.catalogue.Song;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/** Counts the viewings of one show that played each of its songs. */
final class SongPlays {
  /** So much of a song makes a play, or half of one that is shorter than twice this. */
  private static final int PLAY_S = 30;

  /** ISO 3166 leaves this code to its users, who mostly take it for an unknown country. */
  private static final String UNKNOWN_COUNTRY = "ZZ";

  record Count(
      String title, int fromS, int untilS, long plays, long playedS, Map<String, Long> countries) {}

  /** {@code uncounted} viewings were at sites of a release that noted no parts. */
  record Report(String show, Count whole, List<Count> songs, long uncounted, Set<String> missing) {}

  private static final class Counter {
    final String title;
    final Part span;
    final Map<String, Long> countries = new TreeMap<>();
    long playedS;

    Counter(String title, Part span) {
      this.title = title;
      this.span = span;
    }

    void add(ViewingRecord viewing) {
      int seconds = viewing.played().stream().mapToInt(span::secondsWithin).sum();
      playedS += seconds;
      if (seconds > 0 && seconds >= Math.min(PLAY_S, Math.ceilDiv(span.seconds(), 2))) {
        countries.merge(
            Objects.requireNonNullElse(viewing.country(), UNKNOWN_COUNTRY), 1L, Long::sum);
      }
    }

    Count count() {
      long plays = countries.values().stream().mapToLong(Long::longValue).sum();
      return new Count(title, span.fromS(), span.untilS(), plays, playedS, countries);
    }
  }

  private final String show;
  private final Counter whole;
  private final List<Counter> songs;
  private final Set<String> missing = new LinkedHashSet<>();
  private long uncounted;

  SongPlays(ShowEntry show, List<Song> songs) {
    this.show = show.id();
    whole = new Counter(show.title(), new Part(0, show.seconds()));
    this.songs =
        songs.stream()
            .map(it -> new Counter(it.title(), new Part(it.fromS(), it.untilS())))
            .toList();
  }

  /** A viewing counts where it began, so that the reports of two spans add up. */
  void add(FoundViewings found, long sinceMs) {
    missing.addAll(found.failures());
    for (ViewingRecord viewing :
        found.records().stream().filter(it -> it.started() >= sinceMs).toList()) {
      uncounted += viewing.played().isEmpty() && viewing.playedMs() >= 2_000 ? 1 : 0;
      whole.add(viewing);
      songs.forEach(song -> song.add(viewing));
    }
  }

  Report report() {
    return new Report(
        show, whole.count(), songs.stream().map(Counter::count).toList(), uncounted, missing);
  }
}
