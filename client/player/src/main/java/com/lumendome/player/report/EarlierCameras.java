package com.lumendome.player.report;

import com.lumendome.player.connection.Connections;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Saves the trace of cameras that the player has left. A site files a chunk under its connection's
 * camera, so each takes a standby of its own, one camera at a time.
 */
public final class EarlierCameras {
  /** Fetched by a player that has stopped, so that all its cameras are earlier ones. */
  public static final int NONE = -1;

  /** Between a round of sites that has left chunks unsaved and the next. It doubles with each. */
  private static final long FIRST_REST_US = 5_000_000;

  private static final long LONGEST_REST_US = 80_000_000;

  private final TraceUploader uploader;
  private final Connections.Opener opener;
  private final LongFunction<Stream<String>> sites;

  /** By camera, so that one which no site has holds no other up. */
  private final long[] nextAtUs = new long[TraceUploader.MOST_CAMERAS];

  private final long[] restUs = new long[TraceUploader.MOST_CAMERAS];
  private @Nullable UploadRoute route;
  private int camera;
  private int recoveries;

  /** Takes the sites that the player knows at a time, the best first. */
  public EarlierCameras(
      TraceUploader uploader, Connections.Opener opener, LongFunction<Stream<String>> sites) {
    this.uploader = uploader;
    this.opener = opener;
    this.sites = sites;
    endRests();
  }

  /** Null between rounds. */
  public @Nullable UploadRoute route() {
    return route;
  }

  /** For a player that is ending. Each camera gets a fresh round. */
  public void hurry() {
    if (route != null && !route.isSaving()) {
      close();
    }
    endRests();
  }

  /** Whether a round is under way, or some camera has had none since the rests were ended. */
  public boolean hasRoundsLeft(int fetched) {
    return route != null || due(fetched, Long.MIN_VALUE) != NONE;
  }

  /** No round may begin while the player seeks a site, since a picture comes first. */
  public void tick(int fetched, boolean mayBegin, long nowUs) {
    if (recoveries != uploader.recoveries()) {
      recoveries = uploader.recoveries();
      endRests();
    }
    if (route != null) {
      route.tick(null, List.of(), nowUs);
      if (camera == fetched || !route.isInLastRound()) {
        boolean failed = camera != fetched && uploader.pending(camera) > 0;
        nextAtUs[camera] = failed ? nowUs + restUs[camera] : Long.MIN_VALUE;
        restUs[camera] = failed ? Math.min(LONGEST_REST_US, 2 * restUs[camera]) : FIRST_REST_US;
        close();
      }
    }
    int next = route == null && mayBegin ? due(fetched, nowUs) : NONE;
    if (next != NONE) {
      camera = next;
      route = new UploadRoute(uploader, opener, sites, () -> camera);
      route.lastRound(nowUs);
    }
  }

  private int due(int fetched, long nowUs) {
    for (int step = 1; step <= nextAtUs.length; step++) {
      int next = (camera + step) % nextAtUs.length;
      if (next != fetched && uploader.pending(next) > 0 && nowUs >= nextAtUs[next]) {
        return next;
      }
    }
    return NONE;
  }

  private void endRests() {
    Arrays.fill(nextAtUs, Long.MIN_VALUE);
    Arrays.fill(restUs, FIRST_REST_US);
  }

  public void close() {
    if (route != null) {
      route.close();
    }
    route = null;
  }
}
