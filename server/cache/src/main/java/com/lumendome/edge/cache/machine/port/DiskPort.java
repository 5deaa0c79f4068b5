package com.lumendome.edge.cache.machine.port;

import com.lumendome.media.Catalog;
import com.lumendome.media.Digest;
import com.lumendome.media.Payload;
import java.util.List;
import java.util.function.Consumer;

/** The machine's way to its disk. A reply may never come. Changes are made in order. */
public interface DiskPort {
  /** Gives the files of an earlier start, the oldest first. */
  void list(Consumer<List<StoredFile>> reply);

  void read(Wanted wanted, Consumer<Answer> reply);

  void write(Catalog catalog, Consumer<Answer> reply);

  /** Makes the segment's file hold its index and these pieces, whatever it held in their place. */
  void write(Wanted.Tiles where, List<Payload> pieces, Consumer<Answer> reply);

  /** Makes a segment's file the newest in a later start's list. */
  void touch(SegmentKey name, Runnable done);

  void delete(SegmentKey name);

  /** Every file of the show, listed or not. */
  void delete(Digest show);
}
