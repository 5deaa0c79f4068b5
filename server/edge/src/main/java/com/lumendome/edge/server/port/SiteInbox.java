package com.lumendome.edge.server.port;

import com.lumendome.edge.server.write.WriteDispatcher;
import com.lumendome.edge.site.link.ViewerLink;
import com.lumendome.media.Digest;
import com.lumendome.protocol.Hello;
import com.lumendome.protocol.SiteMessage;
import com.lumendome.protocol.ViewerMessage;
import com.lumendome.traces.UploadFence;
import java.util.function.LongSupplier;

/**
 * How the network threads reach the site. No call blocks, and each visit's calls keep their order.
 */
public interface SiteInbox {
  /** What the site's links write to. */
  WriteDispatcher outbox();

  /** For a connection that can have sent nothing yet, and whose traces are of this show. */
  UploadFence fenceFor(String viewer, Digest show);

  Visit enter(ViewerLink link, String viewer, Digest show, Hello hello, UploadFence fence);

  /** A caller with a valid ticket has waited this long for the port to begin its handshake. */
  default void waited(long queuedUs) {}

  /** The port has turned away a connection with a ticket of this viewer's. */
  default void refused(String viewer, Digest show, SiteMessage.Goodbye goodbye) {}

  /** One connection, as the site knows it. */
  interface Visit {
    void receive(ViewerMessage message);

    /** Has the site send a message, so that it counts the bytes. */
    void send(SiteMessage message);

    /** The viewer is being sent this, by the site or by the port. */
    default void told(SiteMessage.Goodbye goodbye) {}

    /** The connection has turned to this show; see {@link ViewerLink#fallBack}. */
    default void fellBackTo(Digest show) {}

    /** The first call. The count is of the messages written, and is for the network thread. */
    default void countBytesWith(LongSupplier written) {}

    /** The last call. */
    void leave();
  }
}
