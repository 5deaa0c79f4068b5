package com.lumendome.edge.server.shows;

import com.lumendome.edge.cache.Cache;
import com.lumendome.edge.cache.Refusal;
import com.lumendome.media.Digest;
import com.lumendome.media.Manifest;
import com.lumendome.node.MachineLoop;
import com.lumendome.node.http.Access;
import com.lumendome.node.http.HttpError;
import com.lumendome.node.http.Response;
import com.lumendome.node.http.Routes;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Puts whole shows on disk before their showing, behind every fetch that a viewer waits for. */
public final class Warmer {
  private static final int MAX_JOBS = 8;

  /** A busy site drops read-ahead, so one failure says little. */
  private static final int TRIES_IF_MISSING = 20;

  /** These sit out 25 s of throttling, and end before the command calls the site stuck. */
  private static final int TRIES = 100;

  /**
   * A show that was warmed within this time has yet to be shown, as a rule. Last night's may go.
   */
  private static final Duration RECENT = Duration.ofHours(12);

  private static final Logger LOG = LoggerFactory.getLogger(Warmer.class);

  private final Cache cache;
  private final WarmedShows warmed;
  private final Map<Digest, Job> jobs = new HashMap<>(); // guarded by this

  /** In segments. */
  public record Progress(int done, int total) {}

  /** A show that was warmed, and how much of it is still on disk. */
  record Held(String id, String title, Instant warmed, int percent) {}

  /** {@code roomBytes} is for the show, and for those that it must leave alone. */
  private record Job(Manifest manifest, WarmJob work, long roomBytes) {}

  public Warmer(Cache cache, WarmedShows warmed) {
    this.cache = cache;
    this.warmed = warmed;
  }

  public void addTo(Routes routes) {
    routes
        .get("/v1/warm", Access.OPERATOR, _ -> Response.json(held()))
        .post(
            "/v1/warm/{show}",
            Access.OPERATOR,
            request ->
                Response.json(
                    warm(
                        Digest.parse(request.path("show")),
                        request.query("spare_recent").isPresent())));
  }

  private List<Held> held() {
    Map<Digest, Long> onDisk = bytesOnDisk();
    return warmed.all().stream()
        .filter(show -> onDisk.containsKey(Digest.parse(show.id())))
        .map(
            show ->
                new Held(
                    show.id(),
                    show.title(),
                    show.at(),
                    (int) (100 * left(show, onDisk) / Math.max(1, wholeBytes(show)))))
        .toList();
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
            .thenApply(catalog -> Math.max(show.bytes(), Cache.diskBytes(catalog.manifest())))
            .exceptionally(_ -> show.bytes()));
  }

  private static long left(WarmedShows.Warmed show, Map<Digest, Long> onDisk) {
    return Math.min(show.bytes(), onDisk.getOrDefault(Digest.parse(show.id()), 0L));
  }

  /**
   * Starts, or tells how far it has come. A job's end is told once, so the next call starts anew,
   * which checks what is on disk and fetches only what has gone.
   */
  private Progress warm(Digest show, boolean spareRecent) {
    Manifest manifest = Answers.await(cache.catalog(show)).manifest();
    long neededMb = Cache.diskBytes(manifest) >> 20;
    if (Cache.diskBytes(manifest) > cache.diskLimitBytes()) {
      long limitMb = cache.diskLimitBytes() >> 20;
      throw new HttpError(
          507, "the show takes " + neededMb + " MB, and the disk cache holds " + limitMb + " MB");
    }
    return progress(manifest, spareRecent);
  }

  private synchronized Progress progress(Manifest manifest, boolean spareRecent) {
    Digest show = manifest.id();
    int segments = manifest.segments();
    jobs.values().removeIf(job -> job.work.isAbandoned());
    if (!jobs.containsKey(show)) {
      if (jobs.size() >= MAX_JOBS) {
        jobs.values().removeIf(job -> job.work.ended().isDone());
      }
      if (jobs.size() >= MAX_JOBS) {
        throw new HttpError(429, "a site warms at most " + MAX_JOBS + " shows at once");
      }
      long roomBytes = spareRecent ? roomWithRecent(manifest) : Cache.diskBytes(manifest);
      cache.reserveDisk(roomBytes);
      jobs.put(show, start(manifest, roomBytes));
    }
    WarmJob job = Objects.requireNonNull(jobs.get(show)).work;
    int done = job.ask();
    cache.reserveDisk(jobs.values().stream().mapToLong(Job::roomBytes).max().orElse(0));
    if (!job.ended().isDone()) {
      return new Progress(Math.min(done, segments - 1), segments);
    }
    jobs.remove(show);
    if (job.ended().isCompletedExceptionally()
        && job.ended().exceptionNow() instanceof HttpError e) {
      throw e;
    }
    Answers.await(job.ended());
    return new Progress(segments, segments);
  }

  /** Throws status 507 if the disk cache is smaller. */
  private long roomWithRecent(Manifest manifest) {
    Map<Digest, Long> onDisk = bytesOnDisk();
    Map<String, Long> bytes = new HashMap<>();
    Set<String> titles = new TreeSet<>();
    for (WarmedShows.Warmed show : warmed.all()) {
      if (show.at().plus(RECENT).isAfter(Instant.now()) && left(show, onDisk) > 0) {
        bytes.put(show.id(), left(show, onDisk));
        titles.add(show.title());
      }
    }
    for (Job job : jobs.values()) {
      if (job.work.isWatched()) {
        bytes.put(job.manifest.id().toString(), Cache.diskBytes(job.manifest));
        titles.add(job.manifest.title());
      }
    }
    bytes.putIfAbsent(manifest.id().toString(), 0L);
    bytes.merge(manifest.id().toString(), Cache.diskBytes(manifest), Math::max);
    long roomBytes = bytes.values().stream().mapToLong(n -> n).sum();
    if (roomBytes > cache.diskLimitBytes()) {
      throw new HttpError(
          507,
          "its disk cache of %d MB has no room beside what was warmed in the last %d hours (%s). Raise cache_disk_mb, or add --replace"
              .formatted(
                  cache.diskLimitBytes() >> 20, RECENT.toHours(), String.join(", ", titles)));
    }
    return roomBytes;
  }

  private Job start(Manifest manifest, long roomBytes) {
    return new Job(
        manifest,
        new WarmJob(
            manifest.segments(),
            segment -> warmSegment(manifest.id(), segment, 1).join(),
            () -> note(manifest),
            MachineLoop::nowUs),
        roomBytes);
  }

  /** Each segment has been written, but the later ones may have pushed the earlier ones out. */
  private void note(Manifest whole) {
    int kept = cache.wholeSegmentsOnDisk(whole.id()).join();
    if (kept < whole.segments()) {
      throw new HttpError(
          507,
          "its disk kept only %d of the show's %d segments. Make room on it, or raise cache_disk_mb"
              .formatted(kept, whole.segments()));
    }
    long bytes = cache.showBytesOnDisk(List.of()).join().getOrDefault(whole.id(), 0L);
    warmed.add(
        new WarmedShows.Warmed(whole.id().toString(), whole.title(), bytes, Instant.now(), true));
    LOG.info("warmed show {}", whole.id());
  }

  private CompletableFuture<Long> warmSegment(Digest show, int segment, int attempt) {
    return cache
        .warm(show, segment)
        .exceptionallyComposeAsync(
            failure ->
                attempt < (Refusal.isMissing(failure) ? TRIES_IF_MISSING : TRIES)
                    ? warmSegment(show, segment, attempt + 1)
                    : CompletableFuture.failedFuture(failure),
            CompletableFuture.delayedExecutor(250, TimeUnit.MILLISECONDS));
  }
}
