package com.lumendome.lab.sim.media;

import com.lumendome.lab.film.EncodedFilm;
import com.lumendome.lab.heads.TraceSource;
import com.lumendome.lab.run.shows.SegmentPool;
import com.lumendome.lab.scenario.Film;
import com.lumendome.lab.scenario.Scenario;
import com.lumendome.media.SegmentIndex;
import com.lumendome.media.Trace;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Shows and traces, made once and shared by any number of simulations on any threads. */
public final class Assets {
  /** Past this, hashing every index would take many seconds, so shows are made of the pool. */
  private static final int MOST_WHOLE_SEGMENTS = 50_000;

  private final Map<SegmentPool, PhantomShow> pools = new ConcurrentHashMap<>();
  private final Map<Map.Entry<EncodedFilm, Integer>, PhantomShow> filmPools =
      new ConcurrentHashMap<>();
  private final Map<ShowKey, PhantomShow> shows = new ConcurrentHashMap<>();
  private final Map<Map.Entry<Film, Integer>, EncodedFilm> films = new HashMap<>();
  private final Map<TraceSource, Trace> traces = new ConcurrentHashMap<>();

  private record ShowKey(
      String id,
      int seconds,
      long seed,
      @Nullable Film video,
      double byteScale,
      @Nullable SegmentPool pool) {}

  public PhantomShow show(Scenario scenario, Scenario.Show show) {
    double byteScale = scenario.byteScaleOf(show);
    boolean pooled =
        scenario.shows().stream().mapToLong(Scenario.Show::seconds).sum() > MOST_WHOLE_SEGMENTS
            || scenario.backend().cache().poolSeconds().isPresent();
    SegmentPool segments = pooled ? SegmentPool.of(scenario, show) : null;
    ShowKey key =
        new ShowKey(show.id(), show.seconds(), show.seed(), show.video(), byteScale, segments);
    Film video = show.video();
    if (video != null) {
      return kept(shows, key, () -> filmShow(show, film(scenario, video), segments));
    }
    if (segments == null) {
      return kept(shows, key, () -> new PhantomShow(show, byteScale));
    }
    PhantomShow pool = kept(pools, segments, () -> new PhantomShow(segments));
    return kept(shows, key, () -> new PhantomShow(show, segments, pool));
  }

  private PhantomShow filmShow(Scenario.Show show, EncodedFilm film, @Nullable SegmentPool pool) {
    if (pool == null) {
      return new PhantomShow(show.id(), show.seconds(), film);
    }
    int filmSeconds = film.table().seconds();
    int seconds = Math.ceilDiv(pool.maker().seconds(), filmSeconds) * filmSeconds;
    return new PhantomShow(
        show,
        film,
        kept(filmPools, Map.entry(film, seconds), () -> new PhantomShow("pool", seconds, film)));
  }

  /** The origin's index of each segment. */
  public IntFunction<SegmentIndex> indexes(Scenario scenario, Scenario.Show show) {
    return show(scenario, show)::index;
  }

  /** One at a time, because the threads of one process cannot share the show cache. */
  public synchronized EncodedFilm film(Scenario scenario, Film film) {
    Scenario.Show longest =
        scenario.shows().stream()
            .filter(show -> film.equals(show.video()))
            .max(Comparator.comparingInt(Scenario.Show::seconds))
            .orElseThrow();
    return films.computeIfAbsent(
        Map.entry(film, longest.seconds()),
        _ -> {
          try {
            return new EncodedFilm(longest.id(), film, longest.seconds(), System.err::println);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }

  private static <K> PhantomShow kept(Map<K, PhantomShow> all, K key, Supplier<PhantomShow> maker) {
    PhantomShow known = all.get(key);
    if (known != null) {
      return known;
    }
    // Made outside the map's lock, because making it runs other tasks of the common pool.
    PhantomShow made = maker.get();
    return all.computeIfAbsent(key, _ -> made);
  }

  public Trace trace(TraceSource source) {
    return traces.computeIfAbsent(source, TraceSource::load);
  }
}
