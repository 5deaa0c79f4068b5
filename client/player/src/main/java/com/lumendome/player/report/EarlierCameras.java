package com.lumendome.player.report;

import com.lumendome.player.connection.Connections;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Saves the trace of cameras that the player has left. A site files a chunk under its connection's
 * camera, so each takes a standby of its own, one camera at a time.
 */
public final class EarlierCameras {
  /** Between a round of sites that has left chunks unsaved and the next. It doubles with each. */
  private static final long FIRST_REST_US = 5_000_000;

  private final TraceUploader uploader;
  private final Connections.Opener opener;
  private final LongFunction<Stream<String>> sites;
  private @Nullable UploadRoute route;
  private int camera;
  private long nextAtUs = Long.MIN_VALUE;
  private long restUs = FIRST_REST_US;

  /** Takes the sites that the player knows at a time, the best first. */
  public EarlierCameras(
      TraceUploader uploader, Connections.Opener opener, LongFunction<Stream<String>> sites) {
    this.uploader = uploader;
    this.opener = opener;
    this.sites = sites;
  }

  /** Null between rounds. */
  public @Nullable UploadRoute route() {
    return route;
  }

  /** A round begins only while the player is served, since a picture comes first. */
  public void tick(int fetched, boolean served, long nowUs) {
    if (route != null) {
      route.tick(null, List.of(), nowUs);
      if (camera == fetched || !route.isInLastRound()) {
        boolean failed = camera != fetched && uploader.pending(camera) > 0;
        nextAtUs = failed ? nowUs + restUs : nowUs;
        restUs = failed ? 2 * restUs : FIRST_REST_US;
        close();
      }
    } else if (served && nowUs >= nextAtUs && uploader.pending() > uploader.pending(fetched)) {
      do {
        camera = (camera + 1) % TraceUploader.MOST_CAMERAS;
      } while (camera == fetched || uploader.pending(camera) == 0);
      route = new UploadRoute(uploader, opener, sites, () -> camera);
      route.lastRound(nowUs);
    }
  }

  public void close() {
    if (route != null) {
      route.close();
    }
    route = null;
  }
}
