package com.lumendome.lab.sim;

import com.lumendome.lab.heads.TraceSource;
import com.lumendome.lab.scenario.Film;
import com.lumendome.lab.scenario.Scenario;
import com.lumendome.media.Trace;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Shows and traces, made once and shared by any number of simulations on any threads. */
public final class Assets {
  private final Map<ShowKey, PhantomShow> shows = new ConcurrentHashMap<>();
  private final Map<TraceSource, Trace> traces = new ConcurrentHashMap<>();

  private record ShowKey(
      String id, int seconds, long seed, @Nullable Film video, double byteScale) {}

  PhantomShow show(Scenario.Show show, double byteScale) {
    ShowKey key = new ShowKey(show.id(), show.seconds(), show.seed(), show.video(), byteScale);
    if (show.video() != null) {
      // Under the map's lock, because the threads of one process cannot share the show cache.
      return shows.computeIfAbsent(key, _ -> new PhantomShow(show, byteScale));
    }
    PhantomShow known = shows.get(key);
    if (known != null) {
      return known;
    }
    // Made outside the map's lock, because making it runs other tasks of the common pool.
    PhantomShow made = new PhantomShow(show, byteScale);
    return shows.computeIfAbsent(key, _ -> made);
  }

  Trace trace(TraceSource source) {
    return traces.computeIfAbsent(source, TraceSource::load);
  }
}
