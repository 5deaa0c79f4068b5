package com.lumendome.edge.server.shows;

import com.lumendome.edge.cache.Cache;
import com.lumendome.edge.cache.machine.disk.Pin;
import com.lumendome.edge.cache.machine.placement.OwnPart;
import com.lumendome.edge.cache.machine.placement.PlacementJob;
import com.lumendome.edge.cache.machine.port.Answer;
import com.lumendome.edge.server.shows.WarmPlan.Claim;
import com.lumendome.edge.server.shows.WarmSetbacks.Setback;
import com.lumendome.edge.server.shows.WarmedShows.Warmed;
import com.lumendome.media.Manifest;
import com.lumendome.node.http.HttpError;
import com.lumendome.node.http.Routes;
import com.lumendome.node.placement.WarmOrder;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries out the {@link WarmPlan}. It pins the shows that fit, and fetches what the disks lack of
 * the ordered ones, behind every fetch that a viewer waits for.
 */
public final class Warmer {
  private static final int MAX_JOBS = 8;

  private static final Logger LOG = LoggerFactory.getLogger(Warmer.class);

  /** In segments. */
  public record Progress(int done, int total) {}

  /**
   * How one show stands.
   *
   * @param progress if it is being fetched
   * @param hindrance why it is not, although an order wants more of it
   * @param lacksRoom whether the operator must act on that
   */
  record Standing(
      Claim claim, @Nullable Progress progress, @Nullable String hindrance, boolean lacksRoom) {}

  /** {@code isNamed} unless its caller gave no time by which to know the order again. */
  private record Job(
      WarmOrder order,
      boolean isNamed,
      double mbps,
      int segments,
      boolean readsAll,
      PlacementJob work,
      CompletableFuture<Optional<Answer.Failed>> noted) {
    boolean runs() {
      return !noted.isDone();
    }

    Progress progress() {
      return new Progress(Math.min(work.done(), segments - 1), segments);
    }

    boolean carriesOut(Claim claim) {
      return runs() && !claim.latest().orElseThrow().isLaterThan(order) && mbps == claim.mbps();
    }

    /** A caller that names no order must not be told the end of somebody else's. */
    boolean standsFor(WarmOrder other, boolean otherIsNamed) {
      return otherIsNamed ? isNamed && !other.isLaterThan(order) : runs() || !isNamed;
    }
  }

  private final Cache cache;
  private final WarmedShows warmed;
  private final WarmClaims claims;
  private final WarmSetbacks setbacks;
  private volatile LongFunction<WarmSchedule> scheduleUntil = _ -> new WarmSchedule(List.of());

  // Guarded by this. A job that has ended stays only so that its caller can be told.
  private final Map<String, Job> jobs = new HashMap<>();
  private List<WarmOrder> followed = List.of();
  private List<Pin> pins = List.of();

  public Warmer(Cache cache, WarmedShows warmed) {
    this.cache = cache;
    this.warmed = warmed;
    setbacks = new WarmSetbacks(cache::freeDiskBytes);
    claims = new WarmClaims(cache, warmed);
  }

  public void addTo(Routes routes) {
    new WarmingDesk(this, cache, warmed, System::currentTimeMillis).addTo(routes);
  }

  /**
   * Makes one pass.
   *
   * @param scheduleUntil gives the log's orders from now up to a time
   * @param caughtUp if false they may be out of date, and only keep what they have already brought
   */
  void follow(LongFunction<WarmSchedule> scheduleUntil, boolean caughtUp) {
    this.scheduleUntil = scheduleUntil;
    long nowMs = System.currentTimeMillis();
    setbacks.expire(nowMs);
    List<WarmOrder> orders =
        inForce(nowMs).stream().filter(it -> caughtUp || fulfilment(it).isPresent()).toList();
    for (WarmOrder order : orders) {
      if (caughtUp && setbacks.of(order).isEmpty()) {
        learnSize(order);
      }
    }
    try {
      carryOut(orders, caughtUp, nowMs);
    } catch (HttpError e) {
      LOG.warn("cannot plan the warming now: {}", e.getMessage());
    }
  }

  private synchronized void carryOut(List<WarmOrder> orders, boolean caughtUp, long nowMs) {
    running()
        .filter(job -> caughtUp && isAmong(followed, job.order) && !isAmong(orders, job.order))
        .forEach(job -> job.work.cancel());
    followed = orders;
    WarmPlan plan = plan(standing(followed), nowMs);
    enforce(plan);
    if (caughtUp) {
      warmed.noteRoomOf(plan.kept().stream().filter(Claim::hasItsRoom).map(Claim::show).toList());
      startWork(plan);
    }
  }

  /**
   * Starts, or tells how far it has come. A job's end is told once, so the next call starts anew,
   * which checks what is on disk and fetches only what has gone.
   */
  Progress progress(WarmOrder order, boolean isNamed) {
    claims.learn(order.show());
    Job job = jobFor(order, isNamed);
    if (job.runs()) {
      return job.progress();
    }
    synchronized (this) {
      jobs.remove(order.show(), job);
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
    return new Progress(job.segments, job.segments);
  }

  /**
   * Looks ahead to when a new order's show is wanted, and throws status 507 if it would not fit.
   *
   * @return the titles that do not fit beside it, at some time before it lapses
   */
  List<String> foresee(WarmOrder order) {
    long nowMs = System.currentTimeMillis();
    long dueMs = Math.max(order.byMs(), nowMs);
    WarmSchedule others =
        scheduleUntil.apply(Math.max(order.untilMs(), nowMs)).with(standing(List.of()));
    List<Long> turnsMs =
        others
            .with(List.of(order))
            .turns(nowMs, order.untilMs())
            .limit(WarmOutlook.MAX_TURNS)
            .boxed()
            .toList();
    Set<WarmOrder> coming = new LinkedHashSet<>(others.at(dueMs));
    turnsMs.forEach(atMs -> coming.addAll(others.at(atMs)));
    claims.learn(order.show());
    coming.stream().filter(it -> !setbacks.has(it.show())).forEach(this::learnSize);
    planWith(order, others.at(dueMs), dueMs);
    coming.add(order);
    return new WarmOutlook(
            turnsMs, claims.of(List.of()), claims.of(List.copyOf(coming)), this::planOf)
        .rivalsOf(order, others);
  }

  /** Of each show that is ordered or was warmed. */
  synchronized List<Standing> standings() {
    long nowMs = System.currentTimeMillis();
    List<Claim> all = claims.of(standing(inForce(nowMs)));
    WarmPlan plan = planOf(all, nowMs);
    return all.stream().map(claim -> standingOf(claim, plan)).toList();
  }

  private Standing standingOf(Claim claim, WarmPlan plan) {
    Job job = jobs.get(claim.show());
    if (job != null && job.runs()) {
      return new Standing(claim, job.progress(), null, false);
    }
    if (!claim.needsWork()) {
      return new Standing(claim, null, null, false);
    }
    if (plan.leftOut(claim.show()).isPresent()) {
      return plan.isReplaced(claim)
          ? new Standing(claim, null, "replaced", false)
          : new Standing(claim, null, plan.lackOfRoom(claim), true);
    }
    return setback(claim)
        .map(it -> new Standing(claim, null, it.failure().cause(), it.isLackOfRoom()))
        .orElse(new Standing(claim, null, "waiting", false));
  }

  /** An order that its command has carried out need not wait for the end of its head start. */
  private List<WarmOrder> inForce(long nowMs) {
    long soonMs = nowMs + WarmOrder.HEAD_START.toMillis();
    WarmSchedule schedule = scheduleUntil.apply(soonMs);
    Stream<WarmOrder> early = schedule.at(soonMs).stream().filter(it -> fulfilment(it).isPresent());
    return Stream.concat(schedule.at(nowMs).stream(), early).distinct().toList();
  }

  /** These orders of the log, and those that are being carried out, which it may not have. */
  private synchronized List<WarmOrder> standing(List<WarmOrder> ofLog) {
    return Stream.concat(ofLog.stream(), running().map(Job::order)).toList();
  }

  private WarmPlan plan(List<WarmOrder> orders, long atMs) {
    return planOf(claims.of(orders), atMs);
  }

  /** The part of a show that has never fitted is not kept, since it would fill the disk. */
  private WarmPlan planOf(List<Claim> all, long atMs) {
    return new WarmPlan(
        all.stream()
            .filter(it -> it.wasFulfilled() || setback(it).filter(Setback::isLackOfRoom).isEmpty())
            .toList(),
        cache.diskLimitBytes(),
        atMs);
  }

  /** Throws status 507 if the plan leaves the order out. */
  private WarmPlan planWith(WarmOrder order, List<WarmOrder> others, long atMs) {
    WarmPlan plan = plan(Stream.concat(others.stream(), Stream.of(order)).toList(), atMs);
    Optional<Claim> leftOut = plan.leftOut(order.show());
    if (leftOut.isPresent()) {
      throw new HttpError(507, plan.lackOfRoom(leftOut.get()));
    }
    return plan;
  }

  private void enforce(WarmPlan plan) {
    running()
        .forEach(
            job ->
                plan.leftOut(job.order.show()).map(plan::lackOfRoom).ifPresent(job.work::cancel));
    if (!pins.equals(plan.pins())) {
      pins = plan.pins();
      cache.pin(pins);
    }
  }

  /** If there are not places for all, the shows that are wanted first get them. */
  private void startWork(WarmPlan plan) {
    List<Claim> due =
        plan.kept().stream()
            .filter(
                it ->
                    runs(it.show())
                        || (it.needsWork() && claims.knows(it.show()) && setback(it).isEmpty()))
            .sorted(Comparator.comparingLong(Claim::byMs))
            .toList();
    for (Claim claim : due.subList(0, Math.min(due.size(), MAX_JOBS))) {
      WarmOrder order = claim.latest().orElseThrow();
      Job earlier = jobs.get(claim.show());
      if (earlier == null || !earlier.carriesOut(claim)) {
        cancel(claim.show());
        boolean again = claim.wasFulfilled() || (earlier != null && earlier.standsFor(order, true));
        start(claim, order, true, again ? PlacementJob.Kind.REFILL : PlacementJob.Kind.ORDERED);
      }
    }
  }

  /** A later order takes the place of one that is under way, so that its rate holds. */
  private synchronized Job jobFor(WarmOrder order, boolean isNamed) {
    Job known = jobs.get(order.show());
    if (known != null && known.standsFor(order, isNamed)) {
      return known;
    }
    if (running().count() >= MAX_JOBS && !runs(order.show())) {
      throw new HttpError(429, "a site warms at most " + MAX_JOBS + " shows at once");
    }
    setbacks.forget(order.show());
    WarmPlan plan = planWith(order, standing(followed), System.currentTimeMillis());
    enforce(plan);
    cancel(order.show());
    return start(plan.kept(order.show()).orElseThrow(), order, isNamed, PlacementJob.Kind.ORDERED);
  }

  /** Returns whether it was under way. */
  synchronized boolean cancel(String show) {
    boolean underWay = runs(show);
    Optional.ofNullable(jobs.get(show)).ifPresent(job -> job.work.cancel());
    return underWay;
  }

  private Job start(Claim claim, WarmOrder order, boolean isNamed, PlacementJob.Kind kind) {
    Manifest manifest = claims.manifest(order.show());
    double mbps = claim.mbps();
    OwnPart own = Answers.await(cache.ownPart(manifest));
    // A site's machines share the rate as they share the show.
    double share = Math.max(1.0, own.segments()) / manifest.segments();
    // Only reading it all shows which tiles the files have lost.
    boolean isTorn = claim.wasFulfilled() && own.isWhole() && !claim.isWhole();
    boolean readsAll = isTorn || kind == PlacementJob.Kind.ORDERED;
    CompletableFuture<Optional<Answer.Failed>> ended = new CompletableFuture<>();
    PlacementJob work =
        new PlacementJob(
            manifest.id(),
            readsAll ? PlacementJob.Kind.ORDERED : kind,
            claim.byMs(),
            mbps > 0 ? mbps * 1e6 / 8 * share : Double.POSITIVE_INFINITY,
            ended::complete);
    Job job =
        new Job(
            order, isNamed, mbps, manifest.segments(), readsAll, work, new CompletableFuture<>());
    ended.thenAcceptAsync(failure -> finish(job, manifest, failure), Thread::startVirtualThread);
    jobs.put(order.show(), job);
    cache.place(work);
    return job;
  }

  /** Under the lock, so that no plan sees a job's end without what it has left. */
  private synchronized void finish(Job job, Manifest manifest, Optional<Answer.Failed> failure) {
    try {
      failure.ifPresentOrElse(it -> noteSetback(job, manifest, it), () -> noteWarm(job, manifest));
    } finally {
      job.noted.complete(failure);
    }
  }

  private Stream<Job> running() {
    return jobs.values().stream().filter(Job::runs);
  }

  private boolean runs(String show) {
    Job job = jobs.get(show);
    return job != null && job.runs();
  }

  private void learnSize(WarmOrder order) {
    try {
      if (!claims.knows(order.show())) {
        claims.learn(order.show());
      }
    } catch (HttpError e) {
      Answer.Failed failure =
          new Answer.Failed(Answer.Reason.REFUSED, String.valueOf(e.getMessage()));
      setbacks.note(order, failure, 0, System.currentTimeMillis());
    }
  }

  private Optional<Setback> setback(Claim claim) {
    return claim.latest().flatMap(setbacks::of);
  }

  private void noteSetback(Job job, Manifest manifest, Answer.Failed failure) {
    long missingBytes = Cache.diskBytes(manifest, job.segments - job.progress().done());
    setbacks.note(job.order, failure, missingBytes, System.currentTimeMillis());
  }

  private void noteWarm(Job job, Manifest manifest) {
    WarmOrder order = job.order;
    long bytes = cache.showBytesOnDisk(List.of()).join().getOrDefault(manifest.id(), 0L);
    Warmed before = warmed.find(order.show()).orElse(null);
    // A refill has believed the files' headers, so it cannot show that fewer bytes are enough.
    long whole = job.readsAll || before == null ? bytes : Math.max(bytes, before.bytes());
    warmed.add(Warmed.after(before, order, manifest.title(), whole, Instant.now()));
    LOG.info("warmed show {}", order.show());
  }

  private Optional<Warmed> fulfilment(WarmOrder order) {
    return warmed.find(order.show()).filter(it -> it.fulfils(order));
  }

  private static boolean isAmong(List<WarmOrder> orders, WarmOrder order) {
    return orders.stream()
        .anyMatch(it -> it.show().equals(order.show()) && it.givenMs() == order.givenMs());
  }
}
