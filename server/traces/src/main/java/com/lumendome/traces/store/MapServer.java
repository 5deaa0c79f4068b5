package com.lumendome.traces.store;

import com.lumendome.config.ClusterFile;
import com.lumendome.machine.Peers;
import com.lumendome.traces.Freshness;
import com.lumendome.traces.StoreChooser;
import com.lumendome.traces.disk.KeptMaps.WindowMaps;
import com.lumendome.traces.disk.Ledger;
import com.lumendome.traces.disk.Storage;
import com.lumendome.traces.wire.Entry;
import com.lumendome.traces.wire.MapWindow;
import com.lumendome.traces.wire.TraceCodec;
import com.lumendome.traces.wire.TraceMessage.MapQuery;
import com.lumendome.traces.wire.TraceMessage.MapReply;
import com.lumendome.traces.wire.TraceMessage.SampleQuery;
import com.lumendome.traces.wire.TraceMessage.SampleReply;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves crowd maps to sites. A window's maps are built when first asked for, from a sample that
 * every group adds to, on another thread. From then on the disk answers at once, and only a window
 * that few have watched is built again, when there is time.
 */
final class MapServer {
  private static final Logger LOG = LoggerFactory.getLogger(MapServer.class);

  /** Of those that few have watched. One that is forgotten is only built again sooner. */
  private static final int MAX_WINDOWS = 20_000;

  /** Past this a query is dropped, and its site asks again. */
  private static final int MAX_JOBS = 2_048;

  /**
   * Past this no window that has maps is built again, so those never crowd out one that has none.
   */
  private static final int MAX_JOBS_TO_RENEW = 256;

  /**
   * Viewers sampled for this store's maps and other groups' together. Sampling reads the disk on
   * the store's thread, so uploads must not wait for much of it.
   */
  private static final int VIEWERS_A_TICK = 2 * MapBuild.VIEWERS;

  private static final int MOST_SAVED_UP = 10 * VIEWERS_A_TICK;

  private static final int MAX_RUNNING = 32;
  private static final int SAMPLE_BYTES = 900_000;
  private static final long SAMPLE_US = 250_000;

  private static final WindowMaps NOT_YET = new WindowMaps(List.of(), 0, false);

  private static final class Job {
    final Map<String, MapQuery> queryBySite = new LinkedHashMap<>();
    final List<Entry> sample = new ArrayList<>();

    /** For each group that has not answered, the store that was asked. */
    final Map<List<String>, String> asked = new LinkedHashMap<>();

    boolean hasMaps;
    int attempts;
    int generation;
    long askedUs;
    @Nullable CompletableFuture<MapBuild> build;
  }

  private final Ledger ledger;
  private final Peers peers;
  private final Executor builder;
  private final StoreChooser chooser = new StoreChooser();
  private final LinkedHashMap<MapWindow, Freshness> leastRecentFirst =
      new LinkedHashMap<>(16, 0.75f, true);
  private final Map<MapWindow, Job> jobs = new LinkedHashMap<>();
  private final Set<MapWindow> running = new LinkedHashSet<>();
  private List<List<String>> otherGroups = List.of();
  private long dropped;
  private int allowance = MOST_SAVED_UP;

  MapServer(Ledger ledger, Peers peers, Executor builder) {
    this.ledger = ledger;
    this.peers = peers;
    this.builder = builder;
  }

  /** Takes each other group with the store first that this one is to ask first. */
  void sampleFrom(List<List<String>> groups) {
    otherGroups = groups;
  }

  boolean hasOtherGroups() {
    return !otherGroups.isEmpty();
  }

  long dropped() {
    return dropped;
  }

  void receive(String site, MapQuery query, long nowUs) {
    MapWindow window = query.window();
    WindowMaps kept = ledger.keptMaps().of(window);
    if (kept != null && (kept.settled() || query.version() != MapQuery.FRESH)) {
      answer(site, query, kept);
      Freshness freshness = leastRecentFirst.get(window);
      if (kept.settled() || (freshness != null && !freshness.due(nowUs))) {
        return;
      }
    } else {
      // Or the site would turn to the next store, which would build the same window.
      answer(site, query, NOT_YET);
    }
    if (jobs.size() < (kept == null ? MAX_JOBS : MAX_JOBS_TO_RENEW) || jobs.containsKey(window)) {
      Job job = jobs.computeIfAbsent(window, _ -> new Job());
      job.queryBySite.put(site, query);
      job.hasMaps = kept != null;
    } else if (kept == null) {
      dropped++;
    } else if (query.version() == MapQuery.FRESH) {
      answer(site, query, kept);
    }
  }

  void receive(String store, SampleQuery query) {
    int viewers = Math.min(query.viewers(), MapBuild.VIEWERS);
    if (viewers > allowance) {
      dropped++;
      return;
    }
    allowance -= viewers;
    List<Entry> sample = ledger.index().sample(query.window(), viewers, SAMPLE_BYTES);
    peers.send(store, TraceCodec.encode(new SampleReply(query.window(), sample)));
  }

  void receive(String store, SampleReply reply) {
    Job job = jobs.get(reply.window());
    if (job != null && job.asked.keySet().removeIf(group -> group.contains(store))) {
      job.sample.addAll(reply.chunks());
    }
  }

  /** Throws {@link Storage.WriteFailedException}. */
  void tick(boolean hasRoom, long nowUs) {
    allowance = Math.min(MOST_SAVED_UP, allowance + VIEWERS_A_TICK);
    // All stores are about as busy, so each stops asking before the others must refuse.
    int floor = Math.max(MOST_SAVED_UP / 2, allowance - VIEWERS_A_TICK);
    while (allowance > floor && running.size() < Math.min(MAX_RUNNING, jobs.size())) {
      start(mostWanted());
    }
    for (MapWindow window : List.copyOf(running)) {
      Job job = Objects.requireNonNull(jobs.get(window));
      if (job.build == null && gathered(window, job, nowUs)) {
        job.sample.removeIf(ledger.deletes()::hides);
        job.build = CompletableFuture.supplyAsync(() -> build(window, job.sample), builder);
      }
      if (job.build != null && job.build.isDone()) {
        jobs.remove(window);
        running.remove(window);
        finish(window, job, job.build.join(), hasRoom, nowUs);
      }
    }
  }

  /**
   * Of those without maps, the one that most sites wait for, so that a showing does not queue
   * behind lone viewers.
   */
  private MapWindow mostWanted() {
    return jobs.entrySet().stream()
        .filter(job -> !running.contains(job.getKey()))
        .max(
            Map.Entry.comparingByValue(
                Comparator.comparing((Job job) -> !job.hasMaps)
                    .thenComparingInt(job -> job.queryBySite.size())))
        .orElseThrow()
        .getKey();
  }

  private void start(MapWindow window) {
    running.add(window);
    Job job = Objects.requireNonNull(jobs.get(window));
    job.generation = generation(window);
    job.sample.addAll(ledger.index().sample(window, share(), Integer.MAX_VALUE));
    // What other groups find is not known yet, and the search itself costs about one viewer.
    allowance -=
        hasOtherGroups()
            ? share()
            : 1 + (int) job.sample.stream().map(Entry::viewer).distinct().count();
    otherGroups.forEach(group -> job.asked.put(group, ""));
  }

  /** Twice the even share, since a window's viewers may be spread unevenly over the groups. */
  private int share() {
    return Math.min(MapBuild.VIEWERS, Math.ceilDiv(2 * MapBuild.VIEWERS, otherGroups.size() + 1));
  }

  /** A map is only advice, so no trace that it is made from may stop the store. */
  private static MapBuild build(MapWindow window, List<Entry> sample) {
    try {
      return MapBuild.of(window, sample);
    } catch (RuntimeException e) {
      LOG.warn(
          "window {} of show {} gets no crowd maps: {}",
          window.number(),
          window.show(),
          e.toString());
      return MapBuild.of(window, List.of());
    }
  }

  /** A group that does not answer after one try of each store is left out. */
  private boolean gathered(MapWindow window, Job job, long nowUs) {
    if (job.attempts > 0) {
      if (nowUs - job.askedUs < SAMPLE_US) {
        return job.asked.isEmpty();
      }
      job.asked.values().forEach(store -> chooser.failed(store, nowUs));
    }
    if (job.attempts++ == ClusterFile.GROUP_SIZE) {
      job.asked.clear();
    }
    job.askedUs = nowUs;
    job.asked.replaceAll((group, _) -> chooser.choose(group, nowUs));
    for (String store : job.asked.values()) {
      peers.send(store, TraceCodec.encode(new SampleQuery(window, share())));
    }
    return job.asked.isEmpty();
  }

  private void finish(MapWindow window, Job job, MapBuild build, boolean hasRoom, long nowUs) {
    if (job.generation != generation(window)
        || build.viewers().stream().anyMatch(it -> ledger.deletes().bans(window.show(), it))) {
      return;
    }
    WindowMaps built = build.window();
    WindowMaps kept = ledger.keptMaps().of(window);
    boolean changed =
        kept == null || kept.version() != built.version() || kept.settled() != built.settled();
    if (!built.settled()) {
      leastRecentFirst.computeIfAbsent(window, _ -> new Freshness()).checked(changed, nowUs);
    }
    if (leastRecentFirst.size() > MAX_WINDOWS) {
      leastRecentFirst.pollFirstEntry();
    }
    job.queryBySite.forEach(
        (site, query) -> {
          if (changed || query.version() == MapQuery.FRESH) {
            answer(site, query, built);
          }
        });
    if (changed && hasRoom) {
      ledger.keepMaps(window, built, build.viewers());
    }
  }

  /** Changes when chunks go that no viewer's tombstone names. */
  private int generation(MapWindow window) {
    return ledger.deletes().generation(window.show())
        + ledger.deletes().erased(window.show()).size()
        + ledger.keptMaps().sweeps();
  }

  private void answer(String site, MapQuery query, WindowMaps window) {
    List<byte[]> maps = query.version() == window.version() ? List.of() : window.maps();
    peers.send(
        site,
        TraceCodec.encode(new MapReply(query.window(), window.version(), query.askedUs(), maps)));
  }
}
