package com.lumendome.edge.viewings.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Where each viewer's lines are in the files of records, so that a page of a report reads only its
 * own. It takes 12 bytes of memory a line, and any thread may use it.
 */
final class ViewerIndex {
  private static final Pattern PLAIN_VIEWER = Pattern.compile("\"viewer\":\"([^\"\\\\]*+)\"");

  /** Changes whenever a file is added to or replaced. */
  private record Stamp(@Nullable Object key, FileTime changed, long bytes) {
    static Stamp of(Path file) throws IOException {
      BasicFileAttributes it = Files.readAttributes(file, BasicFileAttributes.class);
      return new Stamp(it.fileKey(), it.lastModifiedTime(), it.size());
    }
  }

  /** Three numbers a line: its viewer's hash, its offset and its length. */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  private record Places(Stamp stamp, int[] numbers) {}

  private final Map<Path, Places> byFile = new ConcurrentHashMap<>();

  /** The file's lines of these viewers. */
  List<String> lines(Path file, ViewingQuery.Slice viewers) throws IOException {
    Stamp before = Stamp.of(file);
    try (FileChannel channel = FileChannel.open(file)) {
      // If the stamp has not changed meanwhile, it is that of the file which was opened.
      boolean stamped = before.equals(Stamp.of(file));
      Places places = byFile.get(file);
      if (places == null || !stamped || !places.stamp.equals(before)) {
        places = new Places(before, placesIn(Channels.newInputStream(channel).readAllBytes()));
        if (stamped) {
          byFile.put(file, places);
        }
      }
      List<String> lines = new ArrayList<>();
      for (int at = 0; at < places.numbers.length; at += 3) {
        if (viewers.hasHash(places.numbers[at])) {
          lines.add(read(channel, places.numbers[at + 1], places.numbers[at + 2]));
        }
      }
      return lines;
    }
  }

  void forgetAllBut(Collection<Path> files) {
    byFile.keySet().retainAll(files);
  }

  private static int[] placesIn(byte[] bytes) {
    IntStream.Builder numbers = IntStream.builder();
    for (int from = 0, to = 0; from < bytes.length; from = ++to) {
      while (to < bytes.length && bytes[to] != '\n') {
        to++;
      }
      Optional<String> viewer = viewerOf(new String(bytes, from, to - from, UTF_8));
      if (viewer.isPresent()) {
        numbers.add(ViewingQuery.Slice.hash(viewer.get())).add(from).add(to - from);
      }
    }
    return numbers.build().toArray();
  }

  /** Only a name with an escape needs the parser. */
  private static Optional<String> viewerOf(String line) {
    Matcher name = PLAIN_VIEWER.matcher(line);
    return name.find()
        ? Optional.of(name.group(1))
        : ViewingFiles.parse(line).map(ViewingRecord::viewer).findFirst();
  }

  private static String read(FileChannel channel, int offset, int length) throws IOException {
    ByteBuffer line = ByteBuffer.allocate(length);
    while (line.hasRemaining() && channel.read(line, offset + (long) line.position()) >= 0) {}
    return new String(line.array(), 0, line.position(), UTF_8);
  }
}
