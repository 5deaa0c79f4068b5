package com.lumendome.edge.server.shows;

import com.lumendome.edge.cache.Cache;
import com.lumendome.edge.cache.machine.placement.PlacementJob;
import com.lumendome.edge.cache.machine.port.Answer;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.lumendome.media.Manifest;
import com.lumendome.node.http.Access;
import com.lumendome.node.http.HttpError;
import com.lumendome.node.http.Request;
import com.lumendome.node.http.Response;
import com.lumendome.node.http.Routes;
import com.lumendome.node.placement.WarmOrder;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Puts whole shows on disk before their showing, behind every fetch that a viewer waits for. */
public final class Warmer {
  private static final int MAX_JOBS = 8;

  /** After a failure, an order of the control log is tried again this much later. */
  private static final Duration RETRY = Duration.ofMinutes(1);

  /** The same if the disk has lost a part, since each try may fetch the whole show. */
  private static final Duration RETRY_IF_FULL = Duration.ofHours(4);

  private static final Logger LOG = LoggerFactory.getLogger(Warmer.class);

  private final Cache cache;
  private final WarmedShows warmed;
  private final Map<Digest, Job> jobs = new HashMap<>(); // guarded by this

  /** When to look again at each of the log's orders. */
  private final Map<OrderKey, Instant> nextLooks = new ConcurrentHashMap<>();

  private final Set<OrderKey> followed = new HashSet<>(); // guarded by this

  private final IntSupplier machines;

  private record OrderKey(String show, long givenMs) {
    OrderKey(WarmOrder order) {
      this(order.show(), order.givenMs());
    }
  }

  /** In segments. */
  public record Progress(int done, int total) {}

  /** A show that was warmed or is being warmed, and how much of it is on disk. */
  record Held(String id, String title, Instant warmed, int percent, boolean underWay) {}

  /** {@code roomBytes} is for the show, and for those that it must leave alone. */
  private record Job(
      WarmOrder order,
      Manifest manifest,
      PlacementJob work,
      CompletableFuture<Optional<Answer.Failed>> noted,
      long roomBytes) {
    /** A caller that names no order must not be told the end of somebody else's. */
    boolean standsFor(WarmOrder other) {
      boolean stale = noted.isDone() && other.givenMs() == 0 && order.givenMs() != 0;
      return !stale && order.givenMs() >= other.givenMs();
    }
  }

  /** {@code machines} tells how many this site has, each of which holds its part of a show. */
  public Warmer(Cache cache, WarmedShows warmed, IntSupplier machines) {
    this.machines = machines;
    this.cache = cache;
    this.warmed = warmed;
  }

  public void addTo(Routes routes) {
    routes
        .get("/v1/warm", Access.OPERATOR, _ -> Response.json(held()))
        .post(
            "/v1/warm/{show}", Access.OPERATOR, request -> Response.json(progress(order(request))))
        .post(
            "/v1/warm/{show}/cancel",
            Access.OPERATOR,
            request -> Response.json(cancel(Digest.parse(request.path("show")))));
  }

  /** The command names the order that it has given the log too, so that it is carried out once. */
  private static WarmOrder order(Request request) {
    try {
      long givenMs = request.query("given_ms").map(Long::parseLong).orElse(0L);
      return new WarmOrder(
          Digest.parse(request.path("show")).toString(),
          List.of(),
          givenMs,
          0,
          request.query("by_ms").map(Long::parseLong).orElse(System.currentTimeMillis()),
          request.query("mbps").map(Double::parseDouble).orElse(0.0),
          request.query("spare_recent").isEmpty());
    } catch (NumberFormatException e) {
      throw new BadInputException("given_ms, by_ms and mbps take numbers");
    }
  }

  /**
   * Takes the log's orders that hold now. It starts the new ones, and stops those that have gone.
   */
  void follow(List<WarmOrder> orders) {
    for (WarmOrder order : due(orders)) {
      try {
        if (isCarriedOut(order)) {
          lookAgain(order, Instant.MAX);
        } else {
          begin(order, manifest(order));
        }
      } catch (HttpError e) {
        LOG.warn("cannot warm show {} yet: {}", order.show(), e.getMessage());
      }
    }
  }

  private synchronized List<WarmOrder> due(List<WarmOrder> orders) {
    Set<OrderKey> keys = orders.stream().map(OrderKey::new).collect(Collectors.toSet());
    followed.removeAll(keys);
    jobs.values().stream()
        .filter(job -> followed.contains(new OrderKey(job.order)))
        .toList()
        .forEach(job -> job.work.cancel());
    long recentMs = System.currentTimeMillis() - WarmOrder.RECENT.toMillis();
    nextLooks
        .keySet()
        .removeIf(key -> !keys.contains(key) && (followed.contains(key) || key.givenMs < recentMs));
    followed.clear();
    followed.addAll(keys);
    Instant now = Instant.now();
    List<WarmOrder> due =
        orders.stream()
            .filter(it -> nextLooks.getOrDefault(new OrderKey(it), Instant.MIN).isBefore(now))
            .toList();
    due.forEach(order -> lookAgain(order, now.plus(RETRY)));
    return due;
  }

  private void lookAgain(WarmOrder order, Instant at) {
    if (order.givenMs() != 0) {
      nextLooks.put(new OrderKey(order), at);
    }
  }

  /** What has been evicted since is not fetched again, unless nothing at all is left. */
  private boolean isCarriedOut(WarmOrder order) {
    return warmed.all().stream()
        .anyMatch(
            it ->
                it.id().equals(order.show())
                    && it.at().toEpochMilli() >= order.givenMs()
                    && left(it, bytesOnDisk()) > 0);
  }

  /** Returns whether it was under way. */
  private synchronized boolean cancel(Digest show) {
    Job job = jobs.get(show);
    boolean underWay = job != null && !job.noted.isDone();
    if (job != null) {
      job.work.cancel();
    }
    return underWay;
  }

  private List<Held> held() {
    Map<Digest, Long> onDisk = bytesOnDisk();
    Map<String, Held> underWay = underWay();
    Stream<Held> finished =
        warmed.all().stream()
            .filter(show -> !underWay.containsKey(show.id()))
            .filter(show -> onDisk.containsKey(Digest.parse(show.id())))
            .map(
                show ->
                    new Held(
                        show.id(),
                        show.title(),
                        show.at(),
                        (int) (100 * left(show, onDisk) / Math.max(1, wholeBytes(show))),
                        false));
    return Stream.concat(finished, underWay.values().stream()).toList();
  }

  private synchronized Map<String, Held> underWay() {
    return jobs.values().stream()
        .filter(job -> !job.noted.isDone())
        .collect(
            Collectors.toMap(
                job -> job.order.show(),
                job ->
                    new Held(
                        job.order.show(),
                        job.manifest.title(),
                        Instant.now(),
                        Math.min(99, 100 * job.work.done() / job.manifest.segments()),
                        true)));
  }

  private long diskBytes(Manifest manifest) {
    return Cache.diskBytes(manifest) / machines.getAsInt();
  }

  private Map<Digest, Long> bytesOnDisk() {
    return Answers.await(
        cache.showBytesOnDisk(warmed.all().stream().map(it -> Digest.parse(it.id())).toList()));
  }

  /** An estimate if its warming was not checked, or all that is known if no source has the show. */
  private long wholeBytes(WarmedShows.Warmed show) {
    if (Boolean.TRUE.equals(show.whole())) {
      return show.bytes();
    }
    return Answers.await(
        cache
            .catalog(Digest.parse(show.id()))
            .thenApply(catalog -> Math.max(show.bytes(), diskBytes(catalog.manifest())))
            .exceptionally(_ -> show.bytes()));
  }

  private static long left(WarmedShows.Warmed show, Map<Digest, Long> onDisk) {
    return Math.min(show.bytes(), onDisk.getOrDefault(Digest.parse(show.id()), 0L));
  }

  /** Throws status 507 if the show cannot fit. */
  private Manifest manifest(WarmOrder order) {
    Manifest manifest = Answers.await(cache.catalog(Digest.parse(order.show()))).manifest();
    long neededMb = diskBytes(manifest) >> 20;
    if (diskBytes(manifest) > cache.diskLimitBytes()) {
      long limitMb = cache.diskLimitBytes() >> 20;
      throw new HttpError(
          507, "the show takes " + neededMb + " MB, and the disk cache holds " + limitMb + " MB");
    }
    return manifest;
  }

  /**
   * Starts, or tells how far it has come. A job's end is told once, so the next call starts anew,
   * which checks what is on disk and fetches only what has gone.
   */
  private Progress progress(WarmOrder order) {
    Job job = begin(order, manifest(order));
    int segments = job.manifest.segments();
    if (!job.noted.isDone()) {
      return new Progress(Math.min(job.work.done(), segments - 1), segments);
    }
    synchronized (this) {
      jobs.remove(job.manifest.id(), job);
    }
    Answers.await(job.noted)
        .ifPresent(
            failed -> {
              throw new HttpError(
                  switch (failed.reason()) {
                    case DISK_FULL -> 507;
                    case MISSING -> 404;
                    default -> 503;
                  },
                  failed.cause());
            });
    return new Progress(segments, segments);
  }

  /** A later order takes the place of one that is under way, so that its rate holds. */
  private synchronized Job begin(WarmOrder order, Manifest manifest) {
    Job known = jobs.get(manifest.id());
    if (known != null && known.standsFor(order)) {
      return known;
    }
    if (jobs.size() >= MAX_JOBS) {
      jobs.values().removeIf(job -> job.noted.isDone());
    }
    if (jobs.size() >= MAX_JOBS && known == null) {
      throw new HttpError(429, "a site warms at most " + MAX_JOBS + " shows at once");
    }
    long roomBytes = order.replace() ? diskBytes(manifest) : roomWithRecent(manifest);
    cancel(manifest.id());
    CompletableFuture<Optional<Answer.Failed>> ended = new CompletableFuture<>();
    PlacementJob work =
        new PlacementJob(
            manifest.id(),
            PlacementJob.Kind.ORDERED,
            order.byMs(),
            order.mbps() > 0
                ? order.mbps() * 1e6 / 8 / machines.getAsInt()
                : Double.POSITIVE_INFINITY,
            ended::complete);
    lookAgain(order, Instant.MAX);
    Job job =
        new Job(
            order,
            manifest,
            work,
            ended.whenCompleteAsync(
                (failure, _) -> note(order, manifest, failure), Thread::startVirtualThread),
            roomBytes);
    jobs.put(manifest.id(), job);
    keepRoom(job);
    cache.place(work);
    return job;
  }

  /** A reservation lasts a minute. */
  private synchronized void keepRoom(Job job) {
    if (!job.noted.isDone()) {
      cache.reserveDisk(
          jobs.values().stream()
              .filter(it -> !it.noted.isDone())
              .mapToLong(Job::roomBytes)
              .max()
              .orElse(0));
      CompletableFuture.delayedExecutor(20, TimeUnit.SECONDS, Thread::startVirtualThread)
          .execute(() -> keepRoom(job));
    }
  }

  /** Throws status 507 if the disk cache is smaller. */
  private long roomWithRecent(Manifest manifest) {
    Map<Digest, Long> onDisk = bytesOnDisk();
    Map<String, Long> bytes = new HashMap<>();
    Set<String> titles = new TreeSet<>();
    for (WarmedShows.Warmed show : warmed.all()) {
      if (show.at().plus(WarmOrder.RECENT).isAfter(Instant.now()) && left(show, onDisk) > 0) {
        bytes.put(show.id(), left(show, onDisk));
        titles.add(show.title());
      }
    }
    for (Job job : jobs.values()) {
      if (!job.noted.isDone()) {
        bytes.put(job.manifest.id().toString(), diskBytes(job.manifest));
        titles.add(job.manifest.title());
      }
    }
    bytes.putIfAbsent(manifest.id().toString(), 0L);
    bytes.merge(manifest.id().toString(), diskBytes(manifest), Math::max);
    long roomBytes = bytes.values().stream().mapToLong(n -> n).sum();
    if (roomBytes > cache.diskLimitBytes()) {
      throw new HttpError(
          507,
          "its disk cache of %d MB has no room beside what was warmed in the last %d hours (%s). Raise cache_disk_mb, or add --replace"
              .formatted(
                  cache.diskLimitBytes() >> 20,
                  WarmOrder.RECENT.toHours(),
                  String.join(", ", titles)));
    }
    return roomBytes;
  }

  private void note(WarmOrder order, Manifest whole, Optional<Answer.Failed> failure) {
    if (failure.isPresent()) {
      LOG.warn("the warming of show {} has ended: {}", whole.id(), failure.get().cause());
      lookAgain(
          order,
          Instant.now()
              .plus(failure.get().reason() == Answer.Reason.DISK_FULL ? RETRY_IF_FULL : RETRY));
      return;
    }
    long bytes = cache.showBytesOnDisk(List.of()).join().getOrDefault(whole.id(), 0L);
    warmed.add(
        new WarmedShows.Warmed(whole.id().toString(), whole.title(), bytes, Instant.now(), true));
    LOG.info("warmed show {}", whole.id());
  }
}
