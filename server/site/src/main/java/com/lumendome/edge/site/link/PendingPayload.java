package com.lumendome.edge.site.link;

import com.lumendome.media.Digest;
import com.lumendome.media.Payload;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Media that is sold before it has been read from disk. The read begins when its burst leaves the
 * site's thread, and is usually done before the burst's turn on the wire.
 */
public interface PendingPayload extends Payload {
  /** Begins the reads of one burst, of which this is the first. Those that have begun go on. */
  void startAll(List<PendingPayload> burst);

  boolean isReading();

  /**
   * The bytes, until {@link #release}. If they are not here, it is null and the read is given up.
   */
  @Nullable Payload take();

  /** The bytes have been copied, or will not be. */
  void release();

  @Override
  default Payload followedBy(List<Payload> rest) {
    throw new IllegalStateException("only what has been read can be joined");
  }

  @Override
  default Digest digest() {
    throw new IllegalStateException("only what has been read can be hashed");
  }
}
