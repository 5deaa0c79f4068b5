package com.lumendome.origin;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.lumendome.media.Manifest;
import com.lumendome.node.files.AtomicFiles;
import com.lumendome.node.files.Folders;
import com.lumendome.node.http.ByteRange;
import com.lumendome.origin.ShowStorage.OpenRange;
import com.lumendome.origin.ShowStorage.Span;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotLinkException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A folder of published shows, each under its id. The disk is the only record. */
public record FolderStorage(Path path) implements ShowStorage {
  static final Comparator<Show> NEWEST_FIRST = Comparator.comparing(Show::published).reversed();

  private static final String WITHDRAWN = ".withdrawn";

  /** Keeps a disk's queue full. */
  private static final int READS_AT_ONCE = 64;

  /**
   * One version of a show, as origins list it.
   *
   * @param stamp see {@link UnpublishMarks}; absent from version 0.3
   */
  public record Show(
      String id,
      String title,
      int seconds,
      double byteScale,
      Instant published,
      @Nullable Long stamp) {
    Show dated(Instant date) {
      return new Show(id, title, seconds, byteScale, date, stamp);
    }

    Show stamped(long read) {
      return new Show(id, title, seconds, byteScale, published, read);
    }
  }

  public ShowFolder folder(Digest show) {
    return new ShowFolder(path.resolve(show.toString()));
  }

  /** The show with this id, or else the newest with this title. */
  public static Optional<Show> find(List<Show> newestFirst, String idOrTitle) {
    return Stream.concat(
            newestFirst.stream().filter(show -> show.id().equalsIgnoreCase(idOrTitle)),
            newestFirst.stream().filter(show -> show.title().equals(idOrTitle)))
        .findFirst();
  }

  static List<Digest> ids(ShowStorage storage) throws IOException {
    return storage.names("").stream()
        .filter(name -> name.matches("[0-9a-f]{64}"))
        .map(Digest::parse)
        .toList();
  }

  /** Throws {@link BadInputException} if it is damaged. */
  static Manifest manifest(ShowStorage storage, Digest id) throws IOException {
    Manifest manifest = Manifest.decode(ByteBuffer.wrap(storage.read(id + "/manifest")));
    if (!manifest.id().equals(id)) {
      throw new BadInputException("its manifest does not match its name");
    }
    return manifest;
  }

  /** Throws {@link BadInputException} if the date is damaged or missing. */
  static Instant published(ShowStorage storage, Digest id) throws IOException {
    try {
      return Instant.parse(new String(storage.read(id + "/published"), UTF_8).strip());
    } catch (DateTimeParseException | NoSuchFileException e) {
      throw new BadInputException("its time of publishing cannot be read", e);
    }
  }

  /** Without its stamp. Throws {@link BadInputException} if the show is damaged. */
  static Show describe(ShowStorage storage, Manifest manifest) throws IOException {
    return new Show(
        manifest.id().toString(),
        manifest.title(),
        manifest.segments(),
        manifest.byteScale(),
        published(storage, manifest.id()),
        null);
  }

  List<ShowFolder> folders() throws IOException {
    return ids(this).stream().map(this::folder).toList();
  }

  @Override
  public String name() {
    return "the folder " + path;
  }

  @Override
  public int readsAtOnce() {
    return READS_AT_ONCE;
  }

  @Override
  public Duration listingPeriod() {
    return Duration.ZERO;
  }

  @Override
  public List<String> names(String folder) throws IOException {
    try (Stream<Path> entries = Files.list(path.resolve(folder))) {
      return entries.map(entry -> entry.getFileName().toString()).toList();
    } catch (NoSuchFileException e) {
      checkLinks(folder);
      return List.of();
    }
  }

  @Override
  public Set<String> filesOf(Digest show) throws IOException {
    try (Stream<Path> all = Files.walk(folder(show).path(), 2, FileVisitOption.FOLLOW_LINKS)) {
      return all.filter(Files::isRegularFile)
          .map(file -> path.relativize(file).toString())
          .collect(Collectors.toSet());
    } catch (NoSuchFileException e) {
      checkLinks(show.toString());
      return Set.of();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  @Override
  public OpenRange open(String name, String rangeHeader) throws IOException {
    FileChannel file = openFile(name);
    try {
      ByteRange range = ByteRange.of(rangeHeader, file.size());
      return new OpenRange(range, file.position(range.start()));
    } catch (IOException | RuntimeException e) {
      file.close();
      throw e;
    }
  }

  @Override
  public void read(List<Span> spans, ByteBuffer out) throws IOException {
    for (int i = 0; i < spans.size(); ) {
      String name = spans.get(i).path();
      try (FileChannel file = openFile(name)) {
        for (; i < spans.size() && spans.get(i).path().equals(name); i++) {
          read(file, spans.get(i), out);
        }
      }
    }
  }

  @Override
  public void write(String file, byte[] bytes) throws IOException {
    AtomicFiles.write(path.resolve(file), bytes);
  }

  /**
   * Renames the show, which needs no room, and reads its stamp again before it deletes anything: a
   * publisher may have got in between. A show that is a link loses only the link, since others may
   * use the folder that it points to.
   */
  @Override
  public Optional<Path> remove(Digest show, long serial, String origin) throws IOException {
    UnpublishMarks marks = new UnpublishMarks(this);
    String aside = WITHDRAWN + "-" + show + "-";
    Optional<Path> linked = Optional.empty();
    if (marks.stampOf(show.toString()) < serial) {
      linked = linkTarget(folder(show).path());
      rename(show.toString(), aside + UUID.randomUUID());
    }
    for (String copy : names("")) {
      if (!copy.startsWith(aside)) {
        continue;
      }
      if (marks.stampOf(copy) >= serial && !Files.exists(folder(show).path())) {
        rename(copy, show.toString());
      } else {
        Folders.delete(path.resolve(copy));
      }
    }
    // Where version 0.3 put them.
    Folders.delete(path.resolve(WITHDRAWN).resolve(show.toString()));
    return linked;
  }

  private static Optional<Path> linkTarget(Path link) throws IOException {
    try {
      return Optional.of(link.resolveSibling(Files.readSymbolicLink(link)));
    } catch (NoSuchFileException | NotLinkException e) {
      return Optional.empty();
    }
  }

  private void rename(String from, String to) throws IOException {
    if (Files.exists(path.resolve(from), LinkOption.NOFOLLOW_LINKS)) {
      try {
        Files.move(path.resolve(from), path.resolve(to), StandardCopyOption.ATOMIC_MOVE);
      } catch (NoSuchFileException e) {
        // Another origin shares the folder, and was first.
      }
      AtomicFiles.sync(path);
    }
  }

  private FileChannel openFile(String name) throws IOException {
    try {
      return FileChannel.open(path.resolve(name));
    } catch (NoSuchFileException e) {
      checkLinks(name);
      throw e;
    }
  }

  /** A link to a disk that is not mounted must not pass for a show that was removed. */
  private void checkLinks(String missing) throws IOException {
    for (Path at = path.resolve(missing).toAbsolutePath(); at != null; at = at.getParent()) {
      if (Files.isSymbolicLink(at) && !Files.exists(at)) {
        throw new IOException(at + " is a link to nothing");
      }
    }
  }

  private static void read(FileChannel file, Span span, ByteBuffer out) throws IOException {
    out.limit(out.position() + span.length());
    while (out.hasRemaining()) {
      if (file.read(out, span.offset() + span.length() - out.remaining()) < 0) {
        throw new EOFException(span.path() + " is too short");
      }
    }
  }
}
