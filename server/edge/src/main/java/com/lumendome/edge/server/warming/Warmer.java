package com.lumendome.edge.server.warming;

import com.lumendome.control.ControlLog;
import com.lumendome.edge.cache.Cache;
import com.lumendome.edge.cache.machine.disk.Pin;
import com.lumendome.edge.cache.machine.placement.OwnPart;
import com.lumendome.edge.cache.machine.placement.PlacementJob;
import com.lumendome.edge.cache.machine.port.Answer;
import com.lumendome.edge.server.shows.Answers;
import com.lumendome.edge.server.warming.WarmSchedule.Claim;
import com.lumendome.edge.server.warming.WarmSetbacks.Setback;
import com.lumendome.media.Digest;
import com.lumendome.media.Manifest;
import com.lumendome.state.placement.PlacementState;
import com.lumendome.state.placement.StandingOrder;
import com.lumendome.state.placement.WarmForecast;
import com.lumendome.state.placement.WarmOrder;
import com.lumendome.state.placement.WarmProgress;
import com.lumendome.transport.http.HttpError;
import com.lumendome.transport.http.Routes;
import java.time.InstantSource;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries out the {@link WarmPlan}. It pins the shows that fit, and fetches what the disks lack of
 * them, behind every fetch that a viewer waits for. Only the log gives it orders.
 */
public final class Warmer {
  private static final int MAX_JOBS = 8;

  /** An answer to the operator waits so long for the sizes of new shows. */
  private static final long SIZES_WAIT_MS = 2_000;

  private static final Logger LOG = LoggerFactory.getLogger(Warmer.class);

  private record Job(
      double mbps, PlacementJob work, CompletableFuture<Optional<Answer.Failed>> ended) {}

  /** Tells a claim from the earlier ones for its show. */
  private record Occasion(String show, long index, long byMs) {}

  private final ControlLog log;
  private final String edge;
  private final Supplier<String> site;
  private final Cache cache;
  private final InstantSource clock;
  private final ShowSizes sizes;
  private final WarmSetbacks setbacks;

  // Guarded by this.
  private final Map<String, Job> jobs = new HashMap<>();
  private List<Pin> pins = List.of();

  /** Null until the log has caught up. */
  private @Nullable Set<Occasion> occasions;

  /**
   * The shows that were ordered while this site ran, and whose every tile it has yet to read and
   * check.
   */
  private final Set<String> unchecked = new HashSet<>();

  public Warmer(
      ControlLog log, String edge, Supplier<String> site, Cache cache, InstantSource clock) {
    this.clock = clock;
    this.log = log;
    this.edge = edge;
    this.site = site;
    this.cache = cache;
    sizes = new ShowSizes(cache);
    setbacks = new WarmSetbacks(cache::freeDiskBytes);
  }

  public void addTo(Routes routes) {
    new WarmingDesk(this, log, edge).addTo(routes);
  }

  /** The cluster's time, since this machine's wall clock may be wrong. */
  long nowMs() {
    return clock.millis();
  }

  /** Makes one pass. */
  void follow() {
    try {
      pass();
    } catch (HttpError e) {
      LOG.warn("cannot plan the warming now: {}", e.getMessage());
    }
  }

  /** Looks at the files of these shows, or of all that are ordered, and says how they stand. */
  List<WarmProgress> progress(Predicate<String> asked) {
    List<String> shows = inForce().stream().map(Claim::show).filter(asked).distinct().toList();
    awaitSizes(shows);
    // A folder may have been emptied a moment ago.
    Answers.await(cache.recheckDisks(idle(shows)));
    return pass().stream().filter(it -> asked.test(it.id())).toList();
  }

  /** Throws as {@link Answers#await} does if one of the order's shows cannot be had. */
  WarmForecast foresee(WarmOrder order) {
    order.shows().forEach(show -> Answers.await(cache.catalog(Digest.parse(show))));
    long nowMs = nowMs();
    PlacementState orders = log.part(PlacementState.KIND);
    WarmSchedule after = schedule(orders.with(log.index() + 1, order), nowMs, order.untilMs());
    List<String> shows =
        Stream.concat(order.shows().stream(), after.claims().stream().map(Claim::show))
            .distinct()
            .toList();
    awaitSizes(shows);
    Map<String, OwnPart> parts = ownParts(shows);
    return new WarmOutlook(
            schedule(orders.orders(), nowMs, order.untilMs()), after, claims -> plan(claims, parts))
        .of(order, nowMs, order.replace() ? mostWatched(shows) : List.of());
  }

  private List<String> mostWatched(List<String> shows) {
    return shows.stream()
        .map(show -> Map.entry(show, Answers.await(cache.worthOnDiskMs(Digest.parse(show)))))
        .filter(it -> Double.isFinite(it.getValue()))
        .sorted(Map.Entry.<String, Double>comparingByValue().reversed())
        .limit(WarmOrder.MAX_SPARED)
        .map(Map.Entry::getKey)
        .toList();
  }

  private synchronized List<Digest> idle(List<String> shows) {
    return shows.stream().filter(show -> !jobs.containsKey(show)).map(Digest::parse).toList();
  }

  private void awaitSizes(List<String> shows) {
    sizes.learn(shows).completeOnTimeout(null, SIZES_WAIT_MS, TimeUnit.MILLISECONDS).join();
  }

  /** Until the log has caught up, its orders may be out of date, and only keep what is there. */
  private synchronized List<WarmProgress> pass() {
    boolean caughtUp = log.caughtUp();
    List<Claim> inForce = inForce();
    List<String> shows = inForce.stream().map(Claim::show).distinct().toList();
    setbacks.expire(nowMs());
    noteEndedJobs();
    if (caughtUp) {
      noteNewClaims(inForce);
      sizes.learn(shows);
    }
    Map<String, OwnPart> parts = ownParts(shows);
    WarmPlan plan = plan(inForce, parts);
    List.copyOf(jobs.keySet()).stream()
        .filter(show -> !plan.kept().contains(show))
        .forEach(this::cancel);
    // A part of a show that the file system cannot hold would only fill it.
    List<Pin> next =
        plan.pins().stream()
            .filter(
                pin -> setbacks.of(pin.show().toString()).filter(Setback::isLackOfRoom).isEmpty())
            .toList();
    if (!pins.equals(next)) {
      pins = next;
      cache.pin(pins);
    }
    if (caughtUp) {
      startWork(plan, parts);
    }
    return shows.stream().map(show -> progressOf(show, plan, parts.get(show))).toList();
  }

  private List<Claim> inForce() {
    long nowMs = nowMs();
    return schedule(log.part(PlacementState.KIND).orders(), nowMs, nowMs).at(nowMs);
  }

  private WarmSchedule schedule(List<StandingOrder> orders, long nowMs, long horizonMs) {
    return WarmSchedule.of(log, orders, edge, site.get(), nowMs, horizonMs);
  }

  /** Of the shows whose sizes are known. */
  private Map<String, OwnPart> ownParts(List<String> shows) {
    Map<String, OwnPart> parts = new HashMap<>();
    shows.forEach(
        show -> sizes.of(show).ifPresent(it -> parts.put(show, Answers.await(cache.ownPart(it)))));
    return parts;
  }

  private WarmPlan plan(List<Claim> claims, Map<String, OwnPart> parts) {
    return new WarmPlan(
        claims,
        show ->
            Optional.ofNullable(parts.get(show))
                .map(it -> Cache.diskBytes(sizes.of(show).orElseThrow(), it.segments()))
                .orElse(0L),
        cache.diskLimitBytes());
  }

  /**
   * A new order begins afresh. Those that a start finds are only refilled, or each restart would
   * read terabytes.
   */
  private void noteNewClaims(List<Claim> inForce) {
    Set<Occasion> now =
        inForce.stream()
            .map(it -> new Occasion(it.show(), it.source().index(), it.order().byMs()))
            .collect(Collectors.toSet());
    for (Occasion occasion : now) {
      if (occasions != null && !occasions.contains(occasion)) {
        cancel(occasion.show);
        setbacks.forget(occasion.show);
        unchecked.add(occasion.show);
      }
    }
    occasions = now;
  }

  private void noteEndedJobs() {
    for (String show : List.copyOf(jobs.keySet())) {
      Job job = Objects.requireNonNull(jobs.get(show));
      if (job.ended.isDone()) {
        jobs.remove(show);
        Manifest manifest = sizes.of(show).orElseThrow();
        job.ended
            .join()
            .ifPresentOrElse(
                failure ->
                    setbacks.note(
                        show,
                        failure,
                        Cache.diskBytes(
                            manifest, Math.max(1, manifest.segments() - job.work.done())),
                        nowMs()),
                () -> {
                  unchecked.remove(show);
                  LOG.info("warmed show {}", show);
                });
      }
    }
  }

  /** If there are not places for all, the shows that are wanted first get them. */
  private void startWork(WarmPlan plan, Map<String, OwnPart> parts) {
    List<String> due =
        plan.kept().stream()
            // Those behind a show of unknown size may yet lose their room.
            .takeWhile(show -> parts.containsKey(show) || sizes.failure(show).isPresent())
            .filter(
                show ->
                    jobs.containsKey(show)
                        || (needsWork(show, parts.get(show))
                            && parts.containsKey(show)
                            && setbacks.of(show).isEmpty()))
            .sorted(Comparator.comparingLong(plan::byMs))
            .limit(MAX_JOBS)
            .toList();
    for (String show : due) {
      Job job = jobs.get(show);
      if (job == null || job.mbps != plan.mbps(show)) {
        cancel(show);
        start(show, plan, Objects.requireNonNull(parts.get(show)));
      }
    }
  }

  private boolean needsWork(String show, @Nullable OwnPart own) {
    return own == null || own.whole() < own.segments() || unchecked.contains(show);
  }

  private void start(String show, WarmPlan plan, OwnPart own) {
    Manifest manifest = sizes.of(show).orElseThrow();
    double mbps = plan.mbps(show);
    // A site's machines share the rate as they share the show.
    double share = Math.max(1.0, own.segments()) / manifest.segments();
    CompletableFuture<Optional<Answer.Failed>> ended = new CompletableFuture<>();
    PlacementJob work =
        new PlacementJob(
            manifest.id(),
            unchecked.contains(show) ? PlacementJob.Kind.ORDERED : PlacementJob.Kind.REFILL,
            plan.byMs(show),
            mbps > 0 ? mbps * 1e6 / 8 * share : Double.POSITIVE_INFINITY,
            ended::complete);
    jobs.put(show, new Job(mbps, work, ended));
    cache.place(work);
  }

  private void cancel(String show) {
    Optional.ofNullable(jobs.remove(show)).ifPresent(job -> job.work.cancel());
  }

  private WarmProgress progressOf(String show, WarmPlan plan, @Nullable OwnPart own) {
    int total = sizes.of(show).map(Manifest::segments).orElse(1);
    int owned = own == null ? 1 : own.segments();
    Job job = jobs.get(show);
    int lacking =
        job != null
            ? Math.min(Math.max(1, owned), Math.max(1, total - job.work.done()))
            : own == null ? 1 : owned - own.whole();
    Optional<Setback> setback = setbacks.of(show).filter(_ -> needsWork(show, own));
    boolean leftOut = !plan.kept().contains(show);
    String hindrance = null;
    if (leftOut) {
      hindrance = plan.isReplaced(show) ? WarmProgress.REPLACED : plan.lackOfRoom(show);
    } else if (job == null && needsWork(show, own)) {
      hindrance =
          setback.map(it -> it.failure().cause()).or(() -> sizes.failure(show)).orElse("waiting");
    }
    return new WarmProgress(
        show,
        plan.title(show),
        total - lacking,
        total,
        100 - Math.ceilDiv(100 * lacking, Math.max(1, owned)),
        job != null,
        hindrance,
        leftOut ? !plan.isReplaced(show) : setback.filter(Setback::isLackOfRoom).isPresent(),
        leftOut || setback.isPresent());
  }
}
