package com.lumendome.node.tickets;

import com.lumendome.media.BadInputException;
import com.lumendome.node.Causes;
import com.lumendome.node.MachineLoop;
import com.lumendome.node.Node;
import com.lumendome.node.config.ClusterFile;
import com.lumendome.node.config.Member;
import com.lumendome.node.config.Role;
import com.lumendome.node.config.SiteSpec;
import com.lumendome.node.files.AtomicFiles;
import com.lumendome.node.http.Access;
import com.lumendome.node.http.Json;
import com.lumendome.node.http.Response;
import com.lumendome.node.tickets.OriginClocks.Reading;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the {@link OriginClocks} of an origin or a site. It asks the origins, and a site asks its
 * neighbors too while one of those is silent. The clocks stay out of the control log, since a
 * reading is worth something only as it arrives. Any thread may use it.
 */
final class ClockExchange implements AutoCloseable {
  static final String PATH = "/v1/clocks";

  private static final Duration ROUND = Duration.ofSeconds(2);
  private static final Duration ROUND_UNTIL_HEARD = Duration.ofMillis(200);

  /** The times in a slower answer may be as old as a pause of this node was long. */
  private static final int PROMPT_MS = 1_500;

  /** The middle of so quick an exchange is off by half of a showing's 100 ms at most. */
  private static final int QUICK_MS = 100;

  /** Round trips that differ by no more are taken for the network's own. */
  private static final int ALIKE_MS = 20;

  /** The file is written anew only once it is this far off. */
  private static final long SAVED_ERROR_MS = 1_000;

  private static final Logger LOG = LoggerFactory.getLogger(ClockExchange.class);

  /**
   * A node's answer.
   *
   * @param namesEpochs true, except that release 0.6.0 does not say; see {@link OriginReleases}
   */
  record Told(Map<String, Reading> clocks, @Nullable Boolean namesEpochs) {
    Told {
      clocks = Map.copyOf(clocks);
    }
  }

  /**
   * What a site keeps for its next process. After a reboot nothing has measured the stop, and the
   * site's wall clock may have lost any amount of time, so the file is then of no use.
   *
   * @param atBootMs by origin, its time when this machine booted
   */
  record Saved(String boot, Map<String, Long> atBootMs) {
    Saved {
      atBootMs = Map.copyOf(atBootMs);
    }
  }

  private final Node node;
  private final LongSupplier logIndex;
  private final OriginReleases releases;
  private final OriginClocks clocks = new OriginClocks();
  private final CompletableFuture<Void> firstRound = new CompletableFuture<>();

  /** Not a virtual one, since a disk may hang. */
  private final Thread asker = Thread.ofPlatform().name("clocks").daemon().unstarted(this::run);

  /** The partners that have answered before. */
  private final Set<String> met = ConcurrentHashMap.newKeySet();

  private Map<String, Long> saved = Map.of();

  ClockExchange(Node node, LongSupplier logIndex, OriginReleases releases) {
    this.node = node;
    this.logIndex = logIndex;
    this.releases = releases;
    if (!node.membership().isOrigin()) {
      restore();
    }
    node.routes()
        .get(PATH, Access.NODE, _ -> Response.json(new Told(heard().readings(nowMs()), true)));
    asker.start();
  }

  /** That origin's wall clock. For one that has left the cluster, the slowest stands in. */
  Optional<Instant> timeAt(String origin) {
    return node.membership().hasRole(origin, Role.ORIGIN) ? heard().of(origin, nowMs()) : slowest();
  }

  /** For a showing, which goes by any clock that is left. */
  Instant likeliestTimeAt(String origin) {
    return heard().likeliest(origin, nowMs()).or(this::slowest).orElseGet(node.tickets()::now);
  }

  Optional<Instant> slowest() {
    return heard().slowest(nowMs());
  }

  /** Completes once every partner has answered or failed for the first time. */
  CompletableFuture<Void> firstRound() {
    return firstRound;
  }

  @Override
  public void close() {
    asker.interrupt();
    try {
      // The network closes next, and would log a request that is made then.
      asker.join(ROUND);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    firstRound.complete(null);
  }

  private OriginClocks heard() {
    if (node.membership().isOrigin()) {
      long nowMs = nowMs();
      clocks.hear(node.id(), new Reading(node.tickets().now().toEpochMilli(), 0, 0L), nowMs, nowMs);
    }
    return clocks;
  }

  private void run() {
    try {
      node.awaitListening();
      while (true) {
        ClusterFile cluster = node.cluster();
        boolean all = hearAll(cluster.origins().stream().map(Member::id));
        if (!node.membership().isOrigin()) {
          if (!all) {
            hearAll(neighbors(cluster));
          }
          firstRound.complete(null);
          save();
        }
        clocks.keepOnly(origin -> node.membership().hasRole(origin, Role.ORIGIN));
        Thread.sleep(slowest().isPresent() ? ROUND : ROUND_UNTIL_HEARD);
      }
    } catch (InterruptedException closed) {
      Thread.currentThread().interrupt();
    }
  }

  private Stream<String> neighbors(ClusterFile cluster) {
    List<String> own = cluster.site(node.id()).neighbors();
    return cluster.sites().stream()
        .filter(site -> own.contains(site.id()) || site.neighbors().contains(node.id()))
        .map(SiteSpec::id);
  }

  /** Says whether all answered. */
  private boolean hearAll(Stream<String> partners) {
    List<CompletableFuture<Boolean>> asked =
        partners
            .filter(id -> !id.equals(node.id()))
            // A first answer is not taken, and a site that has just started needs the clocks.
            .map(
                id ->
                    hear(id)
                        .thenCompose(
                            taken ->
                                taken
                                    ? CompletableFuture.completedFuture(true)
                                    : hearUntilSteady(id, 0, nowMs() + PROMPT_MS)))
            .map(heard -> heard.exceptionally(_ -> false))
            .toList();
    return !asked.stream().map(CompletableFuture::join).toList().contains(false);
  }

  /**
   * Says whether an answer was taken. A slow exchange may have waited on one way only, for a core
   * or a new connection, so it is repeated until two in a row are alike or the time is up.
   */
  private CompletableFuture<Boolean> hearUntilSteady(
      String partner, long lastTripMs, long untilMs) {
    long askedMs = nowMs();
    return hear(partner)
        .thenCompose(
            taken -> {
              long nowMs = nowMs();
              long tripMs = nowMs - askedMs;
              boolean steady = tripMs <= QUICK_MS || Math.abs(tripMs - lastTripMs) <= ALIKE_MS;
              return steady || nowMs >= untilMs || asker.isInterrupted()
                  ? CompletableFuture.completedFuture(taken)
                  : hearUntilSteady(partner, tripMs, untilMs).handle((_, _) -> taken);
            });
  }

  /**
   * Says whether the answer was taken. A partner's first is not: that exchange spans the handshakes
   * of TCP and TLS, so its middle is over a round trip too early.
   */
  private CompletableFuture<Boolean> hear(String partner) {
    long askedAtIndex = logIndex.getAsLong();
    long askedMs = nowMs();
    return node.client()
        .get(partner, PATH, PROMPT_MS)
        .thenApply(
            json -> {
              long arrivedMs = nowMs();
              Told told = Json.read(json, Told.class);
              releases.saw(partner, told.namesEpochs() != null, askedAtIndex);
              if (met.add(partner) || arrivedMs - askedMs > PROMPT_MS) {
                return false;
              }
              told.clocks().forEach((origin, at) -> clocks.hear(origin, at, askedMs, arrivedMs));
              return true;
            });
  }

  private void restore() {
    try {
      Saved file = Json.read(Files.readAllBytes(file()), Saved.class);
      if (file.boot().equals(MachineLoop.thisBoot())) {
        long upMs = MachineLoop.sinceBootMs();
        long nowMs = nowMs();
        file.atBootMs()
            .forEach(
                (origin, ms) ->
                    clocks.hear(
                        origin,
                        new Reading(ms + upMs - SAVED_ERROR_MS, upMs, 2 * SAVED_ERROR_MS),
                        nowMs,
                        nowMs));
      }
    } catch (NoSuchFileException e) {
      LOG.debug("no origin's clock is saved", e);
    } catch (IOException | BadInputException e) {
      LOG.warn("{} cannot be read, and is made anew: {}", file(), Causes.describe(e));
    }
  }

  private void save() {
    Map<String, Long> atBootMs = new HashMap<>();
    long upMs = MachineLoop.sinceBootMs();
    clocks.readings(nowMs()).forEach((origin, at) -> atBootMs.put(origin, at.nowMs() - upMs));
    if (atBootMs.entrySet().stream()
        .allMatch(
            now ->
                Math.abs(now.getValue() - saved.getOrDefault(now.getKey(), 0L)) < SAVED_ERROR_MS)) {
      return;
    }
    String part = "the writing of " + file();
    try {
      AtomicFiles.write(file(), Json.write(new Saved(MachineLoop.thisBoot(), atBootMs)));
      saved = atBootMs;
      node.parts().works(part);
    } catch (IOException e) {
      node.parts().fails(part, Causes.describe(e));
    }
  }

  private Path file() {
    return node.dataFolder().resolve("origin-clocks.json");
  }

  private static long nowMs() {
    return MachineLoop.nowUs() / 1_000;
  }
}
