package com.lumendome.tickets;

import com.lumendome.control.ControlLog;
import com.lumendome.media.Digest;
import com.lumendome.node.Node;
import com.lumendome.node.control.ControlServer;
import com.lumendome.state.access.AccessChange;
import com.lumendome.state.access.AccessChange.HourPassed;
import com.lumendome.state.access.AccessChange.Sales;
import com.lumendome.state.access.AccessChange.SiteDisk;
import com.lumendome.state.access.AccessState;
import com.lumendome.state.access.KeyUse;
import com.lumendome.state.catalogue.ShowCatalogue;
import com.lumendome.state.catalogue.Showing;
import com.lumendome.state.catalogue.Showings;
import com.lumendome.transport.MachineLoop;
import io.micrometer.core.instrument.Tags;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * What an origin or a site knows of who may watch: its copy of the control log, and the origins'
 * clocks. Any thread may use it.
 */
public final class NodeAccess {
  private static final long HOUR_US = TimeUnit.HOURS.toMicros(1);
  private static final long LOOK_NS = TimeUnit.MILLISECONDS.toNanos(10);

  private final Node node;
  private final ControlLog log;
  private final ClockExchange clocks;
  private final AccessUpkeep upkeep;
  private final AccessRoutes routes;
  private final SaleReads reads;

  // The upkeep's thread only.
  private long hourSeen = -1;
  private long hourSeenAtUs;
  private boolean releasedFormerId;

  /** For a node that has not started yet. */
  public NodeAccess(Node node, ControlLog log) {
    this.node = node;
    this.log = log;
    reads = new SaleReads(log);
    clocks = node.own(new ClockExchange(node, this::aShowingPlaysAt));
    upkeep = node.own(new AccessUpkeep(node, log));
    boolean isOrigin = node.membership().isOrigin();
    if (isOrigin) {
      upkeep.add(this::countHours);
    } else {
      boolean isNewFolder = log.index() == 0 && !upkeep.isUpgrading();
      upkeep.add(new SiteDisks(node.dataFolder(), node.membership().self(), isNewFolder)::notes);
      upkeep.add(this::noteDisk);
    }
    routes =
        new AccessRoutes(
            node,
            log,
            () -> informed() && (!isOrigin || AccessUpkeep.keysAreKept(log, node.id())),
            clocks);
    node.metrics().gauge("lumen.access.entries", log, _ -> state().revocations());
    node.metrics()
        .gauge("lumen.access.serials", Tags.of("of", "viewers"), log, _ -> state().latestSerial());
    node.metrics()
        .gauge(
            "lumen.access.serials",
            Tags.of("of", "shows"),
            log,
            // Without the bits that all new serials share, a double holds the sum exactly.
            _ ->
                log.part(ShowCatalogue.KIND).all().stream()
                    .mapToDouble(show -> (double) (show.serial() % AccessState.serialAt(0)))
                    .sum());
  }

  /** For an origin or a site that has not started yet. */
  public static NodeAccess install(Node node) {
    return new NodeAccess(node, ControlServer.follow(node));
  }

  /** For a registrar, whose wall clock helps to set the origins' time. */
  public static void tellWallClock(Node node) {
    ClockExchange.tellWallClock(node);
  }

  /** An origin's time, which dates its tickets and showings. A site has the origins' time. */
  public Instant now() {
    return clocks.now();
  }

  public ControlLog log() {
    return log;
  }

  /** Ask each time: a snapshot replaces it. */
  public AccessState state() {
    return log.part(AccessState.KIND);
  }

  /** See {@link AccessUpkeep#upgraded}. */
  public boolean upgraded() {
    return upkeep.upgraded();
  }

  /** Why the node is not ready, while the log lacks the revocations of an earlier release. */
  public Optional<String> notYetUpgraded() {
    return upkeep.isUpgrading()
        ? Optional.of("the control log does not yet have the revocations of the earlier release")
        : Optional.empty();
  }

  /** Whether this node has every change from before it started, whichever release made it. */
  public boolean informed() {
    return log.caughtUp() && upgraded();
  }

  /** Blocks until it is {@link #informed}, or until that {@link MachineLoop#nowUs time}. */
  public boolean awaitInformed(long untilUs) {
    while (!informed() && MachineLoop.nowUs() < untilUs) {
      LockSupport.parkNanos(LOOK_NS);
    }
    return informed();
  }

  /** Whether a site has been told the origins' clocks since it started, or has asked in vain. */
  public boolean hasAskedForClocks() {
    return clocks.firstRound().isDone();
  }

  public boolean hasHeardAnOrigin() {
    return clocks.slowest().isPresent();
  }

  /** Negative once it has started. */
  public Duration untilStartOf(Showing showing) {
    return Duration.between(timeOf(showing), showing.start());
  }

  /** The present time on the showing's clock. */
  public Instant timeOf(Showing showing) {
    return clocks.likeliestTimeAt(showing.clock());
  }

  /** One that judges by the keys of this moment. */
  public TicketJudge judge() {
    Optional<Instant> slowest = clocks.slowest();
    return new TicketJudge(
        node.tickets(), log, clocks::timeAt, slowest, slowest.or(clocks::ofRegistrars), reads);
  }

  /** For an origin, whose keys' secrets the sites need for passes; by key id. */
  public void shareSecretsOf(Supplier<Map<String, Digest>> secrets) {
    upkeep.add(
        state -> {
          Map<String, KeyUse> news = new HashMap<>();
          secrets.get().forEach((id, secret) -> news.put(id, new KeyUse(secret.toString(), 0)));
          news.keySet().removeIf(id -> !state.use(id).passSecret().isEmpty());
          return news.isEmpty() ? List.of() : List.of(new Sales(news, 0));
        });
  }

  /**
   * For an origin: the ids of its ticket keys, any of which may have signed, and of the one in use.
   */
  public void keepAfterRestore(Supplier<List<String>> keyIds, Supplier<String> signsWith) {
    upkeep.add(
        _ ->
            // The date stands for good, so it waits for the cluster's time.
            clocks
                .timeAt(node.id())
                .map(
                    now ->
                        AccessUpkeep.keepKeys(log, node.id(), keyIds.get(), signsWith.get(), now))
                .orElse(List.of()));
  }

  /** Runs the check each second, once this node has caught up. */
  public void keepChecking(Runnable check) {
    upkeep.add(
        _ -> {
          check.run();
          return List.of();
        });
  }

  public AccessRoutes routes() {
    return routes;
  }

  /** See {@link AccessRoutes#reportWorkLeftWith}. */
  public void reportWorkLeftWith(Function<List<String>, Optional<String>> leftOf) {
    routes.reportWorkLeftWith(leftOf);
  }

  /** An origin that has not caught up may have one that it does not know of. */
  private boolean aShowingPlaysAt(Instant now) {
    ShowCatalogue shows = log.part(ShowCatalogue.KIND);
    return !log.caughtUp()
        || log.part(Showings.KIND)
            .begunBy(now)
            .filter(it -> it.clock().equals(node.id()))
            .anyMatch(
                it -> it.start().plusSeconds(shows.listing(it.show()).seconds()).isAfter(now));
  }

  private List<AccessChange> countHours(AccessState state) {
    long hour = state.horizon().hour();
    long nowUs = MachineLoop.nowUs();
    if (hour != hourSeen) {
      hourSeen = hour;
      hourSeenAtUs = nowUs;
    }
    return nowUs - hourSeenAtUs < HOUR_US
        ? List.of()
        : List.of(new HourPassed(hour, clocks.slowest().orElseThrow().getEpochSecond()));
  }

  private List<AccessChange> noteDisk(AccessState state) {
    List<AccessChange> changes = new ArrayList<>();
    if (!state.usedSites().contains(node.id())) {
      changes.add(new SiteDisk(node.id(), true));
    }
    // Only once, since the former id may come back with another disk.
    Optional<String> former = node.formerId().filter(state.usedSites()::contains);
    releasedFormerId |= former.isEmpty() && upgraded();
    if (!releasedFormerId) {
      former.ifPresent(id -> changes.add(new SiteDisk(id, false)));
    }
    return changes;
  }
}
