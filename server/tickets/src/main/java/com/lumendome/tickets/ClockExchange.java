package com.lumendome.tickets;

import com.lumendome.config.ClusterFile;
import com.lumendome.config.Member;
import com.lumendome.config.Role;
import com.lumendome.config.SiteSpec;
import com.lumendome.host.Causes;
import com.lumendome.host.Json;
import com.lumendome.host.files.AtomicFiles;
import com.lumendome.media.BadInputException;
import com.lumendome.node.Node;
import com.lumendome.tickets.OriginClocks.Reading;
import com.lumendome.transport.MachineLoop;
import com.lumendome.transport.http.Access;
import com.lumendome.transport.http.Response;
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
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the {@link OriginClocks} of an origin or a site. It asks the origins, and a site asks its
 * neighbors too while one of those is silent. It asks the first registrars for their wall clocks to
 * set an origin's {@link SteadyClock}, and while a site has heard no origin. The clocks stay out of
 * the control log, since a reading is worth something only as it arrives. Any thread may use it.
 */
final class ClockExchange implements AutoCloseable {
  static final String PATH = "/v1/clocks";

  private static final Duration ROUND = Duration.ofSeconds(2);
  private static final Duration ROUND_UNTIL_HEARD = Duration.ofMillis(200);

  /** The times in a slower answer may be as old as a pause of this node was long. */
  private static final int PROMPT_MS = 1_500;

  /** The file is written anew only once it is this far off. */
  private static final long SAVED_ERROR_MS = 1_000;

  private static final Logger LOG = LoggerFactory.getLogger(ClockExchange.class);

  /**
   * A node's answer.
   *
   * @param namesEpochs true, or a node of release 0.6.1 would take this one for 0.6.0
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
  private final Predicate<Instant> aShowingPlaysAt;
  private final OriginClocks clocks = new OriginClocks();
  private final OriginClocks registrars = new OriginClocks();
  private final SteadyClock own = new SteadyClock();
  private final CompletableFuture<Void> firstRound = new CompletableFuture<>();

  /** Not a virtual one, since a disk may hang. */
  private final Thread asker = Thread.ofPlatform().name("clocks").daemon().unstarted(this::run);

  private Map<String, Long> saved = Map.of();

  /** Until then a partner is asked again at once, while that may still tell its path's length. */
  private volatile long settleByMs;

  ClockExchange(Node node, Predicate<Instant> aShowingPlaysAt) {
    this.aShowingPlaysAt = aShowingPlaysAt;
    this.node = node;
    if (!node.membership().isOrigin()) {
      restore();
    }
    node.routes()
        .get(PATH, Access.NODE, _ -> Response.json(new Told(heard().readings(nowMs()), true)));
    asker.start();
  }

  /** For a registrar, which only tells its wall clock. */
  static void tellWallClock(Node node) {
    node.routes()
        .get(
            PATH,
            Access.NODE_OR_OPERATOR,
            _ ->
                Response.json(
                    new Told(
                        Map.of(node.id(), new Reading(System.currentTimeMillis(), 0, 0L)), true)));
  }

  /** An origin's own time. Until the registrars have answered, it can sell nothing by it. */
  Instant now() {
    firstRound.join();
    return likeliestTimeAt(node.id());
  }

  /** What an origin that started now would take for the time. */
  Optional<Instant> ofRegistrars() {
    return SteadyClock.middle(registrarLeadsMs(), System.currentTimeMillis() - nowMs()).stream()
        .mapToObj(leadMs -> Instant.ofEpochMilli(nowMs() + leadMs))
        .findAny();
  }

  /** That origin's time. For one that has left the cluster, the slowest stands in. */
  Optional<Instant> timeAt(String origin) {
    return node.membership().hasRole(origin, Role.ORIGIN) ? heard().of(origin, nowMs()) : slowest();
  }

  /** For a showing, which goes by any clock that is left, and by this machine's own last. */
  Instant likeliestTimeAt(String origin) {
    return heard()
        .likeliest(origin, nowMs())
        .or(this::slowest)
        .or(this::ofRegistrars)
        .orElseGet(node.tickets()::now);
  }

  Optional<Instant> slowest() {
    return heard().slowest(nowMs());
  }

  /**
   * Completes once every partner has answered or failed for the first time. A site need not wait
   * for the silent ones, since each partner tells it all the clocks that it knows.
   */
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
    long nowMs = nowMs();
    own.leadMs()
        .ifPresent(
            leadMs -> clocks.hear(node.id(), new Reading(nowMs + leadMs, 0, 0L), nowMs, nowMs));
    return clocks;
  }

  private void run() {
    try {
      node.awaitListening();
      settleByMs = nowMs() + PROMPT_MS;
      askAround();
      while (true) {
        if (node.membership().isOrigin()) {
          setOwn();
        }
        firstRound.complete(null);
        if (!node.membership().isOrigin()) {
          save();
        }
        clocks.keepOnly(origin -> node.membership().hasRole(origin, Role.ORIGIN));
        Thread.sleep(slowest().isPresent() ? ROUND : ROUND_UNTIL_HEARD);
        askAround();
      }
    } catch (InterruptedException closed) {
      Thread.currentThread().interrupt();
    }
  }

  private void askAround() {
    ClusterFile cluster = node.cluster();
    boolean isOrigin = node.membership().isOrigin();
    CompletableFuture<Boolean> walls =
        hearAll(isOrigin || slowest().isEmpty() ? firstRegistrars() : Stream.of(), registrars);
    if (!hearAll(cluster.origins().stream().map(Member::id), clocks).join() && !isOrigin) {
      hearAll(neighbors(cluster), clocks).join();
    }
    if (isOrigin ? own.leadMs().isEmpty() : slowest().isEmpty()) {
      walls.join();
    }
  }

  /** The other origins remember the time of this one's last process. */
  private void setOwn() {
    clocks.likeliest(node.id(), 0).ifPresent(former -> own.resume(former.toEpochMilli()));
    own.follow(
        registrarLeadsMs(),
        System.currentTimeMillis() - nowMs(),
        () -> aShowingPlaysAt.test(likeliestTimeAt(node.id())));
  }

  private List<Long> registrarLeadsMs() {
    return firstRegistrars()
        .flatMap(id -> registrars.likeliest(id, 0).stream())
        .map(Instant::toEpochMilli)
        .toList();
  }

  private Stream<String> firstRegistrars() {
    return node.cluster().registrarIds().getFirst().stream();
  }

  private Stream<String> neighbors(ClusterFile cluster) {
    List<String> own = cluster.site(node.id()).neighbors();
    return cluster.sites().stream()
        .filter(site -> own.contains(site.id()) || site.neighbors().contains(node.id()))
        .map(SiteSpec::id);
  }

  /** Says whether each partner told a clock of its own. */
  private CompletableFuture<Boolean> hearAll(Stream<String> partners, OriginClocks into) {
    return partners
        .filter(id -> !id.equals(node.id()))
        .map(id -> hear(id, into).exceptionally(_ -> false))
        .reduce(
            CompletableFuture.completedFuture(true),
            (some, next) -> some.thenCombine(next, Boolean::logicalAnd));
  }

  private CompletableFuture<Boolean> hear(String partner, OriginClocks into) {
    long askedMs = nowMs();
    return node.client()
        .get(partner, PATH, PROMPT_MS)
        .thenCompose(
            json -> {
              long arrivedMs = nowMs();
              Told told = Json.read(json, Told.class);
              if (arrivedMs - askedMs > PROMPT_MS) {
                return CompletableFuture.completedFuture(false);
              }
              told.clocks().forEach((id, at) -> into.hear(id, at, askedMs, arrivedMs));
              if (arrivedMs < settleByMs && !into.areSettled() && !asker.isInterrupted()) {
                return hear(partner, into);
              }
              if (!node.membership().isOrigin()
                  && into.equals(clocks)
                  && !told.clocks().isEmpty()) {
                firstRound.complete(null);
              }
              return CompletableFuture.completedFuture(told.clocks().containsKey(partner));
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
