package com.lumendome.origin.storage;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.lumendome.host.files.AtomicFiles;
import com.lumendome.host.files.Folders;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.lumendome.media.Grid;
import com.lumendome.media.SegmentIndex;
import com.lumendome.origin.storage.ShowStorage.OpenRange;
import com.lumendome.origin.storage.ShowStorage.Span;
import com.lumendome.state.catalogue.FilmCoding;
import com.lumendome.state.catalogue.ShowEntry;
import com.lumendome.transport.http.ByteRange;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotLinkException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A folder of published shows, each under its id. */
public record FolderStorage(Path path) implements ShowStorage {
  private static final String WITHDRAWN = ".withdrawn";

  /** Keeps a disk's queue full. */
  private static final int READS_AT_ONCE = 64;

  /** One version of a show, as origins list it. */
  public record Show(
      String id,
      String title,
      int seconds,
      double byteScale,
      Instant published,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable FilmCoding film) {
    public static Show of(ShowEntry show) {
      return new Show(
          show.id(), show.title(), show.seconds(), show.byteScale(), show.published(), show.film());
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

  public static List<Digest> ids(ShowStorage storage) throws IOException {
    return storage.names("").stream()
        .filter(name -> name.matches("[0-9a-f]{64}"))
        .map(Digest::parse)
        .toList();
  }

  public List<ShowFolder> folders() throws IOException {
    return StoredCopy.among(names("")).stream().map(path::resolve).map(ShowFolder::new).toList();
  }

  /**
   * Where a publish puts a show: under its id, unless it lies here under a bucket's name for it.
   */
  public StoredCopy placeOf(Digest show) throws IOException {
    String id = show.toString();
    return new StoredCopy(
        this,
        foldersOf(id).stream()
            .filter(name -> Files.isDirectory(path.resolve(name)))
            .max(Comparator.comparingLong(ShowEntry::serialIn))
            .orElse(id));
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
  public boolean isBucket() {
    return false;
  }

  @Override
  public List<String> names(String folder) throws IOException {
    try (Stream<Path> entries = Files.list(path.resolve(folder))) {
      return entries.map(entry -> entry.getFileName().toString()).toList();
    } catch (NoSuchFileException e) {
      checkLinks(path.resolve(folder));
      return List.of();
    }
  }

  @Override
  public List<String> foldersOf(String id) throws IOException {
    // Under its id always, for the sake of what an earlier removal has set aside.
    Stream<String> others = StoredCopy.among(names("")).stream().filter(at -> at.startsWith(id));
    return Stream.concat(Stream.of(id), others).distinct().toList();
  }

  @Override
  public OptionalInt shortSegment(String folder, int from, int count, int topLevel)
      throws IOException {
    ShowFolder show = new ShowFolder(path.resolve(folder));
    int segments;
    try {
      segments = show.readCatalog().manifest().segments();
    } catch (NoSuchFileException e) {
      checkLinks(Path.of(e.getFile()));
      throw e;
    }
    for (int i = 0; i < Math.min(count, segments); i++) {
      if (isShort(show, (from + i) % segments, topLevel)) {
        return OptionalInt.of((from + i) % segments);
      }
    }
    return OptionalInt.empty();
  }

  @Override
  public boolean hasShortBase(String folder, int segment) throws IOException {
    ShowFolder show = new ShowFolder(path.resolve(folder));
    try (FileChannel index = FileChannel.open(show.index(segment))) {
      if (index.size() != SegmentIndex.BYTES) {
        return true;
      }
      ByteBuffer start = ByteBuffer.allocate(SegmentIndex.LEVEL_BYTES);
      read(index, new Span(folder, 0, start.capacity()), start);
      return Files.size(show.pack(segment, Grid.BASE_LEVEL)) != SegmentIndex.baseBytes(start);
    } catch (NoSuchFileException e) {
      checkLinks(Path.of(e.getFile()));
      return true;
    }
  }

  @Override
  public String stamp(String folder) throws IOException {
    return Files.getAttribute(path.resolve(folder), "unix:ctime").toString();
  }

  private static boolean isShort(ShowFolder show, int segment, int topLevel) throws IOException {
    try {
      SegmentIndex index = show.readIndex(segment);
      for (int level = 0; level <= topLevel; level++) {
        if (Files.size(show.pack(segment, level)) != index.packBytes(level)) {
          return true;
        }
      }
      return false;
    } catch (NoSuchFileException e) {
      checkLinks(Path.of(e.getFile()));
      return true;
    } catch (BadInputException unfinished) {
      return true;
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
  public void copy(String from, String to) throws IOException {
    Files.deleteIfExists(path.resolve(to));
    Folders.linkOrCopy(path.resolve(from), path.resolve(to));
    AtomicFiles.sync(AtomicFiles.folderOf(path.resolve(to)));
  }

  @Override
  public void write(String file, byte[] bytes) throws IOException {
    AtomicFiles.write(path.resolve(file), bytes);
  }

  /**
   * Renames the show, which needs no room, and asks again before it deletes anything: a publisher
   * may have got in between. A show that is a link loses only the link, since others may use the
   * folder that it points to.
   */
  @Override
  public Optional<Path> remove(String folder, Withdrawn withdrawn) throws IOException {
    String aside = WITHDRAWN + "-" + folder + "-";
    Optional<Path> linked = Optional.empty();
    if (withdrawn.test(folder)) {
      linked = linkTarget(path.resolve(folder));
      rename(folder, aside + UUID.randomUUID());
    }
    for (String copy : names("")) {
      if (!copy.startsWith(aside)) {
        continue;
      }
      if (!withdrawn.test(copy) && !Files.exists(path.resolve(folder))) {
        rename(copy, folder);
      } else {
        Folders.delete(path.resolve(copy));
      }
    }
    // Where version 0.3 put them.
    Folders.delete(path.resolve(WITHDRAWN).resolve(folder));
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
      checkLinks(path.resolve(name));
      throw e;
    }
  }

  /** A link to a disk that is not mounted must not pass for a show that was removed. */
  private static void checkLinks(Path missing) throws IOException {
    for (Path at = missing.toAbsolutePath(); at != null; at = at.getParent()) {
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
