package com.lumendome.edge.cache;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import com.lumendome.edge.cache.machine.port.Answer;
import com.lumendome.edge.cache.machine.port.Extent;
import com.lumendome.edge.cache.machine.port.ExtentName;
import com.lumendome.edge.cache.machine.port.ExtentName.Kind;
import com.lumendome.media.Catalog;
import com.lumendome.media.Digest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Which files in a show's folder are the cache's. No others are counted, changed or deleted, and no
 * link is. Every method blocks.
 */
record CachedShowFolder(Path path, Digest show) {
  private static final Logger LOG = LoggerFactory.getLogger(CachedShowFolder.class);
  private static final Pattern NUMBERED = Pattern.compile("(0|[1-9][0-9]{0,4})\\.(base|sharp)");

  /**
   * What releases up to 0.5.0 wrote. Nothing reads them, and nothing else would free their room.
   */
  private static final Pattern OBSOLETE = Pattern.compile("(0|[1-9][0-9]{0,4})\\.segment");

  private static final List<String> SHOW_FILES = List.of(Part.MANIFEST, Part.CATALOG);

  /** What cannot be read is left out. */
  List<Extent> list() {
    return extentNames().map(this::describe).filter(extent -> extent.bytes() > 0).toList();
  }

  /** A show's own files count as their catalog's size, which tells how long the show is. */
  Extent describe(ExtentName name) {
    Path file =
        path.resolve(name.kind() == Kind.SHOW_FILES ? Part.CATALOG : SegmentExtents.fileName(name));
    BasicFileAttributes found = attributes(file);
    if (found == null) {
      return new Extent(name, 0, 0, 0);
    }
    int filled = name.kind() == Kind.SHOW_FILES ? 0 : filledRows(file);
    long ageMs = Math.max(0, System.currentTimeMillis() - found.lastModifiedTime().toMillis());
    // An empty file must be evicted too.
    return new Extent(name, Math.max(1, found.size()), filled, (double) -ageMs);
  }

  Answer.ShowFiles readShowFiles() throws IOException {
    return Verifier.showFiles(
        show,
        ByteBuffer.wrap(Files.readAllBytes(path.resolve(Part.MANIFEST))),
        ByteBuffer.wrap(Files.readAllBytes(path.resolve(Part.CATALOG))));
  }

  Extent write(Catalog catalog) throws IOException {
    byte[] digests = catalog.encode();
    Files.createDirectories(path);
    write(Part.MANIFEST, catalog.manifest().encode());
    write(Part.CATALOG, digests);
    return new Extent(ExtentName.ofShow(show), digests.length, 0, 0);
  }

  void delete(ExtentName name) {
    for (Path file : files(name)) {
      if (attributes(file) != null) {
        file.toFile().delete();
      }
    }
    if (Files.isDirectory(path, NOFOLLOW_LINKS)) {
      path.toFile().delete(); // only if it is empty
    }
  }

  void delete() {
    extentNames().forEach(this::delete);
    delete(ExtentName.ofShow(show));
  }

  /** Throws {@link UncheckedIOException} if a file of the show is there, or may be. */
  void requireGone() {
    try (Stream<Path> entries = Files.list(path)) {
      for (Path file : entries.toList()) {
        boolean ours =
            extentOf(file.getFileName().toString()).filter(it -> !files(it).isEmpty()).isPresent();
        if (ours && !Files.isSymbolicLink(file) && !Files.isDirectory(file)) {
          // This time for the cause.
          Files.deleteIfExists(file);
        }
      }
    } catch (NoSuchFileException gone) {
      // Which is what was wanted.
    } catch (IOException e) {
      if (!Files.isRegularFile(path.resolveSibling("")) && !Files.isRegularFile(path)) {
        throw new UncheckedIOException(e);
      }
    }
  }

  static List<String> names(Path folder) {
    String[] names = folder.toFile().list();
    return names == null ? List.of() : List.of(names);
  }

  /** It deletes the obsolete files on the way. */
  private Stream<ExtentName> extentNames() {
    List<String> names = names(path);
    names.stream()
        .filter(OBSOLETE.asMatchPredicate())
        .map(path::resolve)
        .filter(file -> attributes(file) != null)
        .forEach(file -> file.toFile().delete());
    return names.stream().flatMap(name -> extentOf(name).stream()).distinct();
  }

  private Optional<ExtentName> extentOf(String fileName) {
    Matcher numbered = NUMBERED.matcher(fileName);
    if (!numbered.matches()) {
      return Optional.of(ExtentName.ofShow(show)).filter(_ -> SHOW_FILES.contains(fileName));
    }
    int number = Integer.parseInt(numbered.group(1));
    return Optional.of(
        new ExtentName(show, numbered.group(2).equals("base") ? Kind.BASE : Kind.SHARP, number));
  }

  private List<Path> files(ExtentName name) {
    return switch (name.kind()) {
      case SHOW_FILES -> isOrigins() ? List.of() : SHOW_FILES.stream().map(path::resolve).toList();
      case BASE, SHARP -> List.of(path.resolve(SegmentExtents.fileName(name)));
    };
  }

  /** An origin's copy of a show has a manifest and a catalog too, and may be in the same folder. */
  private boolean isOrigins() {
    return Files.exists(path.resolve("0"), NOFOLLOW_LINKS)
        || Files.exists(path.resolve("published"), NOFOLLOW_LINKS);
  }

  private void write(String name, byte[] bytes) throws IOException {
    Path file = path.resolve(name);
    if (!isOrigins() && (!Files.exists(file, NOFOLLOW_LINKS) || attributes(file) != null)) {
      Files.write(file, bytes);
    }
  }

  private static int filledRows(Path extent) {
    try {
      return ExtentFile.filled(extent);
    } catch (IOException e) {
      LOG.debug("{} counts as empty", extent, e);
      return 0;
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
}
