package com.lumendome.edge.server.port;

import com.lumendome.edge.server.about.AboutDesk;
import com.lumendome.edge.site.link.Sale;
import com.lumendome.media.Digest;
import com.lumendome.protocol.SiteMessage;
import com.lumendome.protocol.SiteMessage.Goodbye;
import com.lumendome.protocol.SiteMessage.Neighbor;
import com.lumendome.routing.ViewerPlace;
import com.lumendome.transport.http.HttpError;
import java.net.InetAddress;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Says who may watch, and for how long. Any thread may call it. */
public interface TicketCheck {
  /**
   * A viewer whose ticket or pass is good.
   *
   * @param toBegin for how long a ticket may still begin a viewing; empty for a pass
   * @param fallback if {@code show} is the twin, the same viewer with the show that was sold
   */
  record Holder(
      String viewer,
      Digest show,
      Optional<Duration> toBegin,
      Watcher watcher,
      ViewerPlace place,
      Sale sale,
      Optional<Holder> fallback) {
    public Holder(
        String viewer,
        Digest show,
        Optional<Duration> toBegin,
        Watcher watcher,
        ViewerPlace place) {
      this(viewer, show, toBegin, watcher, place, Sale.PLAIN, Optional.empty());
    }
  }

  /** Follows one connection's ticket. */
  interface Watcher {
    /**
     * Returns what to run when the connection closes. The consumers may be called on any thread.
     *
     * @param notices takes the viewer's pass, and the start of its showing
     */
    Runnable start(Consumer<SiteMessage> notices, Consumer<Goodbye> ended);
  }

  /**
   * What a caller has shown, and asks for.
   *
   * @param prefersTwin whether it would rather have that camera in AV1
   * @param waited for the site to start; a ticket that was valid at any time since still is
   */
  record Caller(
      String ticket, int camera, boolean prefersTwin, InetAddress from, Duration waited) {}

  /** Whether callers do better to wait a moment than to be judged by what is known so far. */
  default boolean isStarting() {
    return false;
  }

  /** It waits for nothing. Throws {@link com.lumendome.tickets.Denial}. */
  Holder check(Caller caller);

  /** Answers a request under {@link AboutDesk#PATH}. It blocks, and throws {@link HttpError}. */
  default AboutDesk.Page about(Caller caller, String path, int atS) {
    throw new HttpError(404, "this site has no notes");
  }

  /** Where the holder should play, if this site can say. */
  default Optional<SiteMessage.Directions> direct(Holder holder, InetAddress from) {
    return Optional.empty();
  }

  /** Where to send a viewer whose ticket this site cannot judge. */
  default List<Neighbor> neighbors() {
    return List.of();
  }
}
