package com.lumendome.edge.site.link;

import com.lumendome.media.Digest;
import com.lumendome.protocol.SiteMessage;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The way to one viewer. No call blocks or calls back into the site. */
public interface ViewerLink {
  /**
   * Writes the messages with one flush. The list is the link's to keep; payloads it must retain.
   */
  void send(List<SiteMessage> burst);

  /**
   * The same for an answer or a sign of life, which may pass what waits to go to other viewers. It
   * never passes this viewer's own bursts.
   */
  default void sendFirst(List<SiteMessage> burst) {
    send(burst);
  }

  /** False while earlier bursts are still queued above the socket. The site then adds no media. */
  boolean writable();

  /** The media that {@link UnreadMedia} has left out, once no burst is waiting. */
  default List<SiteMessage> takeBack() {
    return List.of();
  }

  /** What TCP knew of the connection a moment ago, or null if that cannot be had. */
  default @Nullable TcpState tcp() {
    return null;
  }

  /** Has the congestion control search for the path's rate anew, from the window that it has. */
  default void probeAgain() {}

  /**
   * Turns the connection from its ticket's twin to the show that was sold, once, and names that.
   */
  default Optional<Digest> fallBack() {
    return Optional.empty();
  }

  /** The show that the ticket names for this camera, if the viewer was given its twin. */
  default Optional<Digest> sold() {
    return Optional.empty();
  }

  default Sale sale() {
    return Sale.PLAIN;
  }

  /**
   * Says that the viewing is recorded, and by which clock. Call it before the site has the link.
   */
  default void recordedBy(LongSupplier wallMs) {}

  /** Since 1970. Empty unless the viewing is recorded. */
  default OptionalLong timeOfRecordsMs() {
    return OptionalLong.empty();
  }

  /** Says what, as far as the site knows, holds the viewer's picture down. */
  default void limitedBy(PictureLimit limit) {}

  /** The last that was said. Any thread may ask. */
  default PictureLimit limit() {
    return PictureLimit.NONE;
  }

  /** Closes after what has been sent, or soon if that does not drain. */
  void close();
}
