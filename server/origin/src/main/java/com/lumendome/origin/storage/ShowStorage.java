package com.lumendome.origin.storage;

import com.lumendome.transport.http.ByteRange;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.ReadableByteChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;

/**
 * Where published shows lie. A path is {@code <folder>/<file>}. Calls block, perhaps for ever, and
 * throw {@link java.nio.file.NoSuchFileException} only for what is surely not there.
 */
public interface ShowStorage extends ShowReader {
  /** Some bytes of one file. */
  record Span(String path, long offset, int length) {}

  /** A range of a file, to be read from its start to its end. */
  record OpenRange(ByteRange range, ReadableByteChannel bytes) {}

  /** Tells whether the copy that now lies in a folder is to be deleted. */
  interface Withdrawn {
    boolean test(String folder) throws IOException;
  }

  /** As an operator knows it, such as "the folder /srv/shows". */
  String name();

  /** How many reads of one show keep this storage busy. */
  int readsAtOnce();

  /** A bucket is slow to list, bills for it, and cannot rename a folder. */
  boolean isBucket();

  /**
   * The names in a folder, which is {@code ""} at the top. None if there is no such folder. At the
   * top, those that are no show's may be left out.
   */
  List<String> names(String folder) throws IOException;

  /** The {@link StoredCopy folders} in which there may be something of this show. */
  List<String> foldersOf(String id) throws IOException;

  /**
   * A segment that has a file missing, or one whose length is not what its index says. Sites check
   * what is in the files.
   *
   * @param from where to begin, which is best the last answer
   * @param count of how many segments at most, going on from the last to the first
   * @param topLevel the packs above it are left out
   */
  OptionalInt shortSegment(String folder, int from, int count, int topLevel) throws IOException;

  /** The same for only the base layer and index of one segment, which is many times quicker. */
  boolean hasShortBase(String folder, int segment) throws IOException;

  /** One line, which changes if the folder is replaced, or gains or loses a segment. */
  String stamp(String folder) throws IOException;

  /** For small files. */
  default byte[] read(String path) throws IOException {
    try (ReadableByteChannel bytes = open(path, "").bytes()) {
      return Channels.newInputStream(bytes).readAllBytes();
    }
  }

  /** For a file that nobody changes. */
  default void copy(String from, String to) throws IOException {
    write(to, read(from));
  }

  /** A reader finds the old content or the new. */
  void write(String path, byte[] bytes) throws IOException;

  /**
   * Deletes every byte of a copy if it is withdrawn, however long that takes. Several origins may
   * call it at once.
   *
   * @return a folder elsewhere that the show was only a link to, and which stays
   */
  Optional<Path> remove(String folder, Withdrawn withdrawn) throws IOException;
}
