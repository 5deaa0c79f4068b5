package com.lumendome.origin;

import com.lumendome.media.Digest;
import com.lumendome.node.http.ByteRange;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.ReadableByteChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Where published shows lie. A path is {@code <show>/<file>}. Calls block, perhaps for ever, and
 * throw {@link java.nio.file.NoSuchFileException} only for what is surely not there.
 */
public interface ShowStorage {
  /** Some bytes of one file. */
  record Span(String path, long offset, int length) {}

  /** A range of a file, to be read from its start to its end. */
  record OpenRange(ByteRange range, ReadableByteChannel bytes) {}

  /** As an operator knows it, such as "the folder /srv/shows". */
  String name();

  /** How many reads of one show keep this storage busy. */
  int readsAtOnce();

  /** How often an idle origin should look for shows that have come or gone. */
  Duration listingPeriod();

  /** The names in a folder, which is {@code ""} at the top. None if there is no such folder. */
  List<String> names(String folder) throws IOException;

  /** The path of each file that the show has. */
  Set<String> filesOf(Digest show) throws IOException;

  /** Opens what a {@link ByteRange#asked} header names. The caller closes the bytes. */
  OpenRange open(String path, String rangeHeader) throws IOException;

  /** For small files. */
  default byte[] read(String path) throws IOException {
    try (ReadableByteChannel bytes = open(path, "").bytes()) {
      return Channels.newInputStream(bytes).readAllBytes();
    }
  }

  /**
   * Puts the spans' bytes in the buffer, end to end. Throws {@link java.io.EOFException} if a file
   * is too short.
   */
  void read(List<Span> spans, ByteBuffer out) throws IOException;

  /** A reader finds the old content or the new. */
  void write(String path, byte[] bytes) throws IOException;

  /**
   * Deletes every byte of a show, however long it takes. It spares a copy that is published after
   * the unpublishing with this serial, even meanwhile. Several origins may call it at once.
   *
   * @return a folder elsewhere that the show was only a link to, and which stays
   */
  Optional<Path> remove(Digest show, long serial, String origin) throws IOException;

  /**
   * Clears away what this origin's removals had to leave behind. It is called every few seconds.
   */
  default void tidy(String origin) throws IOException {}
}
