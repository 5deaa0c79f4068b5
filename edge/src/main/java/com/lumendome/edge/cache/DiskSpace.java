package com.lumendome.edge.cache;

import java.io.IOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Keeps the cache's files within their limit, by deleting those that were used longest ago. */
final class DiskSpace {
  /** Nothing else in the folder is counted, or ever deleted. */
  private static final Pattern OURS =
      Pattern.compile("[0-9a-f]{64}/(manifest|catalog|[0-9]+\\.segment)");

  private static final int BLOCK_BYTES = 4_096;

  private final Path folder;
  private final long limitBytes;

  // Guarded by this, which is never held over I/O.
  private final LinkedHashMap<String, Long> sizes = new LinkedHashMap<>(1024, 0.75f, true);
  private long bytes;

  private record Found(String name, BasicFileAttributes attributes) {}

  /** Takes over the files of an earlier start. */
  DiskSpace(Path folder, long limitBytes) throws IOException {
    this.folder = folder;
    this.limitBytes = limitBytes;
    List<Found> found = new ArrayList<>();
    Files.walkFileTree(
        Files.createDirectories(folder),
        Set.of(),
        2,
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
            String name = folder.relativize(file).toString();
            if (OURS.matcher(name).matches()) {
              found.add(new Found(name, attributes));
            }
            return FileVisitResult.CONTINUE;
          }
        });
    found.sort(Comparator.comparing(file -> file.attributes().lastModifiedTime()));
    for (Found file : found) {
      wrote(file.name(), file.attributes().size());
    }
  }

  long limitBytes() {
    return limitBytes;
  }

  synchronized long bytes() {
    return bytes;
  }

  /** Whether there is such a file. Asking counts as using it. */
  synchronized boolean use(String name) {
    return sizes.get(name) != null;
  }

  /** Counts a file at its new size, and makes room for it. */
  void wrote(String name, long size) throws IOException {
    count(name, Math.ceilDiv(size, BLOCK_BYTES) * BLOCK_BYTES);
    for (String oldest = takeExcess(); oldest != null; oldest = takeExcess()) {
      Files.deleteIfExists(folder.resolve(oldest));
    }
  }

  private synchronized void count(String name, long size) {
    Long before = sizes.put(name, size);
    bytes += size - (before == null ? 0 : before);
  }

  private synchronized @Nullable String takeExcess() {
    if (bytes <= limitBytes) {
      return null;
    }
    Map.Entry<String, Long> oldest = sizes.pollFirstEntry();
    bytes -= oldest.getValue();
    return oldest.getKey();
  }
}
