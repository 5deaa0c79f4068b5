package com.lumendome.edge.cache.machine.port;

import com.lumendome.media.Catalog;
import com.lumendome.media.Digest;
import com.lumendome.media.Payload;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * The machine's way to one disk. A reply may never come. All but reads are done, and answered, in
 * order.
 */
public interface DiskPort {
  Answer.Failed HUNG = new Answer.Failed(Answer.Reason.REFUSED, "the disk does not answer");

  /** Gives what was last saved, or nothing if that is lost. It may be out of date. */
  void loadIndex(Consumer<List<Extent>> reply);

  void saveIndex(List<Extent> extents, Consumer<Answer> reply);

  void listShows(Consumer<List<Digest>> reply);

  /** Gives what is really there of one show, ranked by when it was written. */
  void list(Digest show, Consumer<List<Extent>> reply);

  void read(Wanted wanted, Consumer<Answer> reply);

  /** Whether it is known that reads wait only for a thread or a core, and not for the disk. */
  default boolean isQuick() {
    return false;
  }

  /**
   * As {@link #read}, for a head, which may then lack its base layer. Its index is only lent, until
   * the reply returns.
   */
  void readIndex(Wanted.Head wanted, Consumer<Answer> reply);

  /**
   * Fills what remains of each buffer with one piece, and leaves the positions alone. Any thread
   * may call it, and the reply, which is empty if all are right, comes on a thread of the disk's.
   */
  void readInto(Wanted.Tiles wanted, ByteBuffer[] into, Consumer<Optional<Answer.Failed>> reply);

  void write(Catalog catalog, Consumer<Answer> reply);

  /** Adds the pieces that are missing or wrong. The index goes with the base layer. */
  void write(Wanted.Tiles where, List<Payload> pieces, Consumer<Answer> reply);

  /** Fails the writes that have not begun, out of their order, which frees their bytes. */
  default void dropWrites() {}

  void delete(ExtentName name, Runnable done);

  /** Every file of the show, known or not. */
  void delete(Digest show, Runnable done);
}
