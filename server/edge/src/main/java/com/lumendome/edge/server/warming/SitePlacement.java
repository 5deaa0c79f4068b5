package com.lumendome.edge.server.warming;

import com.lumendome.control.ControlLog;
import com.lumendome.edge.cache.Cache;
import com.lumendome.edge.cache.machine.port.ListedShow;
import com.lumendome.edge.server.shows.Answers;
import com.lumendome.host.Background;
import com.lumendome.media.Digest;
import com.lumendome.state.access.AccessState;
import com.lumendome.state.catalogue.ShowCatalogue;
import com.lumendome.state.catalogue.ShowEntry;
import com.lumendome.state.placement.PlacementState;
import com.lumendome.transport.http.Access;
import com.lumendome.transport.http.Response;
import com.lumendome.transport.http.Routes;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import java.util.stream.Stream;

/**
 * Has a site hold what the control log calls for: the operator's orders, the shows of coming
 * showings, and the catalogue by popularity. So a site that is new, wiped or was down fills by
 * itself. It also tells the log what this site's viewers watch.
 */
public final class SitePlacement implements AutoCloseable {
  private static final Duration REPORT_EVERY = Duration.ofMinutes(3);

  /**
   * About so many edges report each time, and the others save up. Every report goes to every node,
   * so the log's feed would otherwise grow with the square of the fleet.
   */
  private static final int REPORTING_EDGES = 16;

  private static final Duration CATALOGUE_EVERY = Duration.ofSeconds(3);

  /** Of all that the fleet watches. Other shows are left to come on demand. */
  private static final double POPULAR_SHARE = 0.01;

  /** A show must also have been watched so many times over, or placing it would save nothing. */
  private static final int POPULAR_VIEWINGS = 30;

  private final ScheduledExecutorService timer = Background.timer("placement");
  private final ControlLog log;
  private final InstantSource clock;
  private final Cache cache;
  private final Map<Digest, Long> unreportedSeconds = new HashMap<>();

  public SitePlacement(
      IntSupplier edges, ControlLog log, InstantSource clock, Cache cache, Warmer warmer) {
    this.log = log;
    this.clock = clock;
    this.cache = cache;
    timer.scheduleWithFixedDelay(warmer::follow, 0, 1, TimeUnit.SECONDS);
    every(CATALOGUE_EVERY, () -> cache.useCatalogue(catalogue(log, clock.instant())));
    every(REPORT_EVERY, () -> report(edges.getAsInt()));
  }

  public void addTo(Routes routes) {
    routes.get(
        MirroredShow.PATH + "{show}",
        Access.METRICS,
        request -> Response.json(mirrored(Digest.parse(request.path("show")))));
  }

  /** Of a show that this edge has not heard of yet, it has nothing. */
  private MirroredShow mirrored(Digest show) {
    ShowEntry entry = log.part(ShowCatalogue.KIND).listing(show.toString());
    if (entry.seconds() == 0 && !entry.unpublished()) {
      return new MirroredShow(0, false, true);
    }
    double share = Answers.await(cache.mirroredShare(show, entry.seconds()));
    if (share >= 1) {
      // Its files may have been deleted a moment ago.
      Answers.await(cache.recheckDisks(List.of(show)));
      share = Answers.await(cache.mirroredShare(show, entry.seconds()));
    }
    return new MirroredShow(
        entry.unpublished() ? 0 : share,
        Answers.await(cache.lacksRoomToMirror(show)),
        isInCatalogue(entry));
  }

  private boolean isInCatalogue(ShowEntry show) {
    Digest id = Digest.parse(show.id());
    return catalogue(log, clock.instant()).stream().anyMatch(it -> it.show().equals(id));
  }

  private static Stream<ShowEntry> onSale(ShowCatalogue catalogue, String title) {
    return catalogue.onSale(title).stream()
        .flatMap(it -> Stream.concat(Stream.of(it), catalogue.twinOf(it).stream()));
  }

  /**
   * The newest version of each title with its twin, and whatever is watched or still has tickets;
   * the most watched first.
   */
  static List<ListedShow> catalogue(ControlLog log, Instant now) {
    AccessState sales = log.part(AccessState.KIND);
    ShowCatalogue catalogue = log.part(ShowCatalogue.KIND);
    Map<String, Double> watched = new HashMap<>();
    log.part(PlacementState.KIND).watched().forEach(it -> watched.put(it.show(), it.seconds()));
    double leastSeconds = POPULAR_SHARE * watched.values().stream().mapToDouble(it -> it).sum();
    List<ShowEntry> sellable = catalogue.all().stream().filter(ShowEntry::sellable).toList();
    Stream<ShowEntry> onSale =
        sellable.stream()
            .map(ShowEntry::title)
            .distinct()
            .flatMap(title -> onSale(catalogue, title));
    return Stream.concat(
            onSale,
            sellable.stream()
                .filter(
                    it ->
                        watched.containsKey(it.id())
                            || sales.use(it.id()).lastExpiryS() > now.getEpochSecond()))
        .distinct()
        .sorted(Comparator.comparingDouble(it -> -watched.getOrDefault(it.id(), 0.0)))
        .map(
            it ->
                new ListedShow(
                    Digest.parse(it.id()),
                    it.seconds(),
                    watched.getOrDefault(it.id(), 0.0)
                        > Math.max(leastSeconds, POPULAR_VIEWINGS * it.seconds())))
        .toList();
  }

  /** A report that is lost only leaves the counts a little low. */
  private void report(int edges) {
    cache
        .takeWatchedSeconds()
        .thenAcceptAsync(
            seconds -> {
              seconds.forEach((show, more) -> unreportedSeconds.merge(show, more, Long::sum));
              if (!unreportedSeconds.isEmpty()
                  && ThreadLocalRandom.current().nextInt(edges) < REPORTING_EDGES) {
                PlacementState.report(log, unreportedSeconds, clock.millis());
                unreportedSeconds.clear();
              }
            },
            timer);
  }

  private void every(Duration period, Runnable task) {
    timer.scheduleWithFixedDelay(
        () -> {
          if (log.caughtUp()) {
            task.run();
          }
        },
        period.toMillis(),
        period.toMillis(),
        TimeUnit.MILLISECONDS);
  }

  @Override
  public void close() {
    timer.shutdownNow();
  }
}
