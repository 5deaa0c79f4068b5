package com.lumendome.traces.store;

import com.lumendome.config.ClusterFile;
import com.lumendome.machine.Peers;
import com.lumendome.traces.Freshness;
import com.lumendome.traces.StoreChooser;
import com.lumendome.traces.disk.Ledger;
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
 * every group adds to, on another thread.
 */
final class MapServer {
  private static final Logger LOG = LoggerFactory.getLogger(MapServer.class);

  /** A third of the windows of 100 two-hour shows is 15,000; each takes about 7 kB. */
  private static final int MAX_WINDOWS = 20_000;

  /** Past this a query is dropped, and its site asks again. */
  private static final int MAX_JOBS = 1_024;

  /** Sampling reads the disk on the store's thread, so uploads must not wait for much of it. */
  private static final int STARTS_A_TICK = 2;

  /**
   * Viewers sampled for this store's maps and other groups' together. It is what a store of a lone
   * group samples at most, so more groups do not take more of the thread.
   */
  private static final int VIEWERS_A_TICK = STARTS_A_TICK * MapBuild.VIEWERS;

  private static final int MOST_SAVED_UP = 10 * VIEWERS_A_TICK;

  private static final int MAX_RUNNING = 32;
  private static final int SAMPLE_BYTES = 900_000;
  private static final long SAMPLE_US = 250_000;

  private static final class Cached {
    final Freshness freshness = new Freshness();
    @Nullable MapBuild build;
    int generation;
  }

  private static final class Job {
    final Map<String, MapQuery> queryBySite = new LinkedHashMap<>();
    final List<Entry> sample = new ArrayList<>();

    /** For each group that has not answered, the store that was asked. */
    final Map<List<String>, String> asked = new LinkedHashMap<>();

    int attempts;
    int generation;
    long askedUs;
    @Nullable CompletableFuture<MapBuild> build;
  }

  private final Ledger ledger;
  private final Peers peers;
  private final Executor builder;
  private final StoreChooser chooser = new StoreChooser();
  private final LinkedHashMap<MapWindow, Cached> leastRecentFirst =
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
    Cached cached = leastRecentFirst.get(window);
    if (cached != null
        && cached.build != null
        && (cached.build.settled() || !cached.freshness.due(nowUs))
        && noneDeleted(window, cached.build, cached.generation)) {
      answer(site, query, cached.build);
    } else if (jobs.size() < MAX_JOBS || jobs.containsKey(window)) {
      jobs.computeIfAbsent(window, _ -> new Job()).queryBySite.put(site, query);
    } else {
      dropped++;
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

  void tick(long nowUs) {
    allowance = Math.min(MOST_SAVED_UP, allowance + VIEWERS_A_TICK);
    // All stores are about as busy, so each stops asking before the others must refuse.
    int starts = allowance < MOST_SAVED_UP / 2 ? 0 : STARTS_A_TICK;
    for (; starts > 0 && running.size() < Math.min(MAX_RUNNING, jobs.size()); starts--) {
      running.add(mostWanted());
    }
    for (MapWindow window : List.copyOf(running)) {
      Job job = Objects.requireNonNull(jobs.get(window));
      if (job.build == null && gathered(window, job, nowUs)) {
        job.sample.removeIf(ledger.deletes()::hides);
        job.generation = generation(window);
        job.build = CompletableFuture.supplyAsync(() -> build(window, job.sample), builder);
      }
      if (job.build != null && job.build.isDone()) {
        jobs.remove(window);
        running.remove(window);
        finish(window, job, job.build.join(), nowUs);
      }
    }
  }

  /** The window that most sites wait for, so that a showing does not queue behind lone viewers. */
  private MapWindow mostWanted() {
    return jobs.entrySet().stream()
        .filter(job -> !running.contains(job.getKey()))
        .max(Comparator.comparingInt(job -> job.getValue().queryBySite.size()))
        .orElseThrow()
        .getKey();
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
    // Twice the even share, since a window's viewers may be spread unevenly over the groups.
    int share =
        Math.min(MapBuild.VIEWERS, Math.ceilDiv(2 * MapBuild.VIEWERS, otherGroups.size() + 1));
    if (job.attempts == 0) {
      allowance -= share;
      job.sample.addAll(ledger.index().sample(window, share, Integer.MAX_VALUE));
      otherGroups.forEach(group -> job.asked.put(group, ""));
    } else if (nowUs - job.askedUs < SAMPLE_US) {
      return job.asked.isEmpty();
    } else {
      job.asked.values().forEach(store -> chooser.failed(store, nowUs));
    }
    if (job.attempts++ == ClusterFile.GROUP_SIZE) {
      job.asked.clear();
    }
    job.askedUs = nowUs;
    job.asked.replaceAll((group, _) -> chooser.choose(group, nowUs));
    for (String store : job.asked.values()) {
      peers.send(store, TraceCodec.encode(new SampleQuery(window, share)));
    }
    return job.asked.isEmpty();
  }

  private void finish(MapWindow window, Job job, MapBuild build, long nowUs) {
    Cached cached = leastRecentFirst.computeIfAbsent(window, _ -> new Cached());
    cached.freshness.checked(
        cached.build == null || cached.build.version() != build.version(), nowUs);
    cached.build = build;
    cached.generation = job.generation;
    if (leastRecentFirst.size() > MAX_WINDOWS) {
      leastRecentFirst.pollFirstEntry();
    }
    if (noneDeleted(window, build, job.generation)) {
      job.queryBySite.forEach((site, query) -> answer(site, query, build));
    }
  }

  /** Changes when chunks go that no viewer's tombstone names. */
  private int generation(MapWindow window) {
    return ledger.deletes().generation(window.show()) + ledger.expiryRounds();
  }

  private boolean noneDeleted(MapWindow window, MapBuild build, int generation) {
    return generation == generation(window)
        && build.viewers().stream()
            .noneMatch(viewer -> ledger.deletes().bans(window.show(), viewer));
  }

  private void answer(String site, MapQuery query, MapBuild build) {
    List<byte[]> maps = query.version() == build.version() ? List.of() : build.maps();
    peers.send(
        site,
        TraceCodec.encode(new MapReply(query.window(), build.version(), query.askedUs(), maps)));
  }
}
