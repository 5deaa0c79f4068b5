package com.lumendome.edge.cache;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import com.lumendome.edge.cache.machine.port.Answer;
import com.lumendome.edge.cache.machine.port.SegmentKey;
import com.lumendome.edge.cache.machine.port.StoredFile;
import com.lumendome.edge.cache.machine.port.Wanted;
import com.lumendome.media.Catalog;
import com.lumendome.media.Digest;
import com.lumendome.media.Payload;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Which files in the cache's folder are the cache's. No others are counted, changed or deleted, and
 * no link is. Every method blocks.
 *
 * <pre>
 * SHOW/manifest, SHOW/catalog, SHOW/N.segment
 * </pre>
 */
record CacheFolder(Path root) {
  private static final Logger LOG = LoggerFactory.getLogger(CacheFolder.class);
  private static final Pattern SHOW = Pattern.compile("[0-9a-f]{64}");
  private static final Pattern SEGMENT = Pattern.compile("(0|[1-9][0-9]{0,8})\\.segment");
  private static final List<String> SHOW_FILES = List.of(Part.MANIFEST, Part.CATALOG);

  private record Found(StoredFile file, FileTime changed) {}

  Path segment(SegmentKey name) {
    return folder(name.show()).resolve(name.segment() + ".segment");
  }

  /** The oldest first. What cannot be read is left out. */
  List<StoredFile> list() {
    List<Found> found = new ArrayList<>();
    for (String show : names(root)) {
      if (SHOW.matcher(show).matches()) {
        list(Digest.parse(show), found);
      }
    }
    return found.stream().sorted(Comparator.comparing(Found::changed)).map(Found::file).toList();
  }

  Answer.ShowFiles readShowFiles(Digest show) throws IOException {
    return Verifier.showFiles(
        show,
        Files.readAllBytes(folder(show).resolve(Part.MANIFEST)),
        Files.readAllBytes(folder(show).resolve(Part.CATALOG)));
  }

  StoredFile write(Catalog catalog) throws IOException {
    Digest show = catalog.manifest().id();
    Files.createDirectories(folder(show));
    long bytes =
        write(show, Part.MANIFEST, catalog.manifest().encode())
            + write(show, Part.CATALOG, catalog.encode());
    return new StoredFile(SegmentKey.ofShow(show), bytes, null);
  }

  StoredFile write(Wanted.Tiles where, List<Payload> pieces) throws IOException {
    Path file = segment(SegmentKey.of(where));
    try {
      return SegmentFile.write(file, where, pieces);
    } catch (NoSuchFileException e) {
      Files.createDirectories(folder(where.show()));
      return SegmentFile.write(file, where, pieces);
    }
  }

  /** A failure only lets the file go a little early. */
  void touch(SegmentKey name) {
    if (attributes(segment(name)) != null) {
      segment(name).toFile().setLastModified(System.currentTimeMillis());
    }
  }

  void delete(SegmentKey name) {
    Path folder = folder(name.show());
    if (name.isSegment()) {
      deleteFile(segment(name));
    } else if (!isOrigins(name.show())) {
      SHOW_FILES.forEach(file -> deleteFile(folder.resolve(file)));
      if (!Files.isSymbolicLink(folder)) {
        folder.toFile().delete(); // only if it is empty
      }
    }
  }

  void delete(Digest show) {
    names(folder(show)).stream()
        .filter(name -> SEGMENT.matcher(name).matches())
        .forEach(name -> deleteFile(folder(show).resolve(name)));
    delete(SegmentKey.ofShow(show));
  }

  /** Throws {@link UncheckedIOException} if a file of the show is there, or may be. */
  void requireGone(Digest show) {
    try (Stream<Path> entries = Files.list(folder(show))) {
      for (Path file : entries.toList()) {
        String name = file.getFileName().toString();
        boolean ours =
            SEGMENT.matcher(name).matches() || (SHOW_FILES.contains(name) && !isOrigins(show));
        if (ours && !Files.isSymbolicLink(file) && !Files.isDirectory(file)) {
          // This time for the cause.
          Files.deleteIfExists(file);
        }
      }
    } catch (NoSuchFileException gone) {
      // Which is what was wanted.
    } catch (IOException e) {
      if (!Files.isRegularFile(root) && !Files.isRegularFile(folder(show))) {
        throw new UncheckedIOException(e);
      }
    }
  }

  /** Whether a write of so many bytes may have failed for lack of room. */
  boolean lacksRoomFor(long bytes) {
    return root.toFile().canWrite() && root.toFile().getUsableSpace() < bytes;
  }

  private Path folder(Digest show) {
    return root.resolve(show.toString());
  }

  /** An origin's copy of a show has a manifest and a catalog too, and may be in the same folder. */
  private boolean isOrigins(Digest show) {
    return Files.exists(folder(show).resolve("0"), NOFOLLOW_LINKS)
        || Files.exists(folder(show).resolve("published"), NOFOLLOW_LINKS);
  }

  private long write(Digest show, String name, byte[] bytes) throws IOException {
    Path file = folder(show).resolve(name);
    if (isOrigins(show) || (Files.exists(file, NOFOLLOW_LINKS) && attributes(file) == null)) {
      return 0;
    }
    Files.write(file, bytes);
    return bytes.length;
  }

  private void list(Digest show, List<Found> found) {
    long showBytes = 0;
    for (String name : names(folder(show))) {
      Matcher segment = SEGMENT.matcher(name);
      boolean ours = segment.matches() || SHOW_FILES.contains(name);
      BasicFileAttributes file = ours ? attributes(folder(show).resolve(name)) : null;
      if (file != null && segment.matches()) {
        SegmentKey stored = new SegmentKey(show, Integer.parseInt(segment.group(1)));
        found.add(new Found(new StoredFile(stored, file.size(), null), file.lastModifiedTime()));
      } else if (file != null) {
        showBytes += file.size();
      }
    }
    if (showBytes > 0) {
      StoredFile showFiles = new StoredFile(SegmentKey.ofShow(show), showBytes, null);
      found.add(new Found(showFiles, FileTime.fromMillis(0)));
    }
  }

  private static void deleteFile(Path file) {
    if (attributes(file) != null) {
      file.toFile().delete();
    }
  }

  /** Null unless it is a plain file. */
  private static @Nullable BasicFileAttributes attributes(Path file) {
    try {
      BasicFileAttributes found =
          Files.readAttributes(file, BasicFileAttributes.class, NOFOLLOW_LINKS);
      return found.isRegularFile() ? found : null;
    } catch (IOException e) {
      LOG.debug("{} is passed over", file, e);
      return null;
    }
  }

  private static List<String> names(Path folder) {
    String[] names = folder.toFile().list();
    return names == null ? List.of() : List.of(names);
  }
}
