package com.lumendome.edge.viewings.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.WRITE;

import com.lumendome.edge.viewings.archive.ViewingQuery.Slice;
import com.lumendome.host.Json;
import com.lumendome.host.files.AtomicFiles;
import com.lumendome.host.files.Folders;
import com.lumendome.media.BadInputException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.time.format.ResolverStyle;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Queue;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A site's records, as lines of JSON in files named {@code DAY-NUMBER.jsonl}, in a folder that only
 * its user can enter. One thread changes them, and any may read.
 */
public final class ViewingFiles {
  /** A delete rewrites a file, and a query holds one in memory. */
  private static final int FILE_BYTES = 4 << 20;

  private static final String NAME = "\\d{4}-\\d\\d-\\d\\d-\\d{6}\\.jsonl";
  private static final int DAY_LENGTH = "2000-01-01".length();

  private static final DateTimeFormatter DAY =
      DateTimeFormatter.ISO_LOCAL_DATE.withResolverStyle(ResolverStyle.LENIENT);
  private static final long DAY_MS = 86_400_000;

  /** The file of the viewings that are under way. */
  private static final String OPEN = "open";

  private final Path folder;
  private final Path openFile;
  private final Rewriter rewriter;
  private final long maxBytes;
  private final ViewerIndex index = new ViewerIndex();

  /**
   * Null at the start and after a write that could not be taken back, so that no line follows a
   * torn one.
   */
  private @Nullable Path current;

  /** Replaces a file by way of a copy, which takes room. */
  public interface Rewriter {
    void rewrite(Path file, byte[] bytes) throws IOException;
  }

  public ViewingFiles(Path folder, long maxBytes) {
    this(folder, maxBytes, AtomicFiles::writePrivate);
  }

  public ViewingFiles(Path folder, long maxBytes, Rewriter rewriter) {
    this.rewriter = rewriter;
    this.folder = folder;
    this.maxBytes = maxBytes;
    openFile = folder.resolve(OPEN);
  }

  public static byte[] lines(List<ViewingRecord> records) {
    ByteArrayOutputStream lines = new ByteArrayOutputStream();
    for (ViewingRecord record : records) {
      lines.writeBytes(Json.write(record));
      lines.write('\n');
    }
    return lines.toByteArray();
  }

  /** Syncs them. If it fails, it takes back what it has written, so that it can be tried again. */
  public void append(List<ViewingRecord> records, LocalDate day) throws IOException {
    Path file = current;
    current = null;
    if (file == null
        || !dayOf(file).equals(day.toString())
        || !Files.exists(file)
        || Files.size(file) >= Math.min(FILE_BYTES, maxBytes / 4)) {
      Folders.makePrivate(Files.createDirectories(folder));
      file = Files.createFile(next(day));
      AtomicFiles.sync(folder);
    }
    try (FileChannel channel = FileChannel.open(file, APPEND)) {
      long wholeBytes = channel.size();
      try {
        Channels.newOutputStream(channel).write(lines(records));
        channel.force(false);
        wholeBytes = channel.size();
      } finally {
        channel.truncate(wholeBytes);
        current = file;
      }
    }
  }

  /** Saves the viewings that are under way, in place of those that were. */
  public void replaceOpen(List<ViewingRecord> records) throws IOException {
    if (records.isEmpty()) {
      Files.deleteIfExists(openFile);
    } else {
      Folders.makePrivate(Files.createDirectories(folder));
      rewriter.rewrite(openFile, lines(records));
    }
  }

  public List<ViewingRecord> readOpen() throws IOException {
    return Files.exists(openFile)
        ? linesOf(openFile).flatMap(ViewingFiles::parse).toList()
        : List.of();
  }

  /** Removes what a rewrite that was cut short has left. */
  public void dropDrafts() throws IOException {
    for (Path draft : entries("\\..*\\.draft")) {
      Files.delete(draft);
    }
  }

  /** Deletes the days that are due, and the oldest files that do not fit. */
  public void trim(Predicate<LocalDate> due) throws IOException {
    long bytes = 0;
    List<Path> files = list();
    index.forgetAllBut(files);
    for (Path file : files.reversed()) {
      bytes += Files.size(file);
      if (bytes > maxBytes || due.test(LocalDate.parse(dayOf(file), DAY))) {
        Files.delete(file);
      }
    }
  }

  /** All that may hold a record, for {@link #eraseSome}. */
  public Queue<Path> toErase() throws IOException {
    return new ArrayDeque<>(entries(NAME + "|" + OPEN));
  }

  /** Takes about one full file's worth from the queue. It needs no room on the disk. */
  public void eraseSome(Queue<Path> left, Predicate<ViewingRecord> unwanted) throws IOException {
    for (long bytes = 0; bytes < FILE_BYTES && !left.isEmpty(); left.remove()) {
      bytes += Files.exists(left.element()) ? erase(left.element(), unwanted) : 0;
    }
  }

  /** Also removes torn lines, for their names. Returns how many bytes it has read. */
  private int erase(Path file, Predicate<ViewingRecord> unwanted) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    ByteArrayOutputStream kept = new ByteArrayOutputStream();
    for (int from = 0, to = 0; from < bytes.length; from = ++to) {
      while (to < bytes.length && bytes[to] != '\n') {
        to++;
      }
      if (parse(new String(bytes, from, to - from, UTF_8)).allMatch(unwanted)) {
        Arrays.fill(bytes, from, to, (byte) ' ');
      } else {
        kept.write(bytes, from, to - from);
        kept.write('\n');
      }
    }
    if (!Arrays.equals(kept.toByteArray(), bytes)) {
      try {
        rewriter.rewrite(file, kept.toByteArray());
      } catch (IOException noRoom) {
        // Blank lines take the place of the unwanted. Every other byte stays as it is.
        if (Files.size(file) != bytes.length) {
          throw noRoom;
        }
        AtomicFiles.sync(Files.write(file, bytes, WRITE));
      }
    }
    return bytes.length;
  }

  /** The oldest first. */
  public List<Path> list() throws IOException {
    return entries(NAME);
  }

  /** The records in a file that may match, unless its day is well before {@code since}. */
  public Stream<ViewingRecord> read(Path file, ViewingQuery query) throws IOException {
    try {
      // In earlier versions a file could take a record in the first moment of the next day.
      LocalDate dayBefore = LocalDate.EPOCH.plusDays(query.sinceMs() / DAY_MS - 1);
      if (dayOf(file).compareTo(dayBefore.toString()) < 0) {
        return Stream.empty();
      }
      Slice wanted = query.viewer().isEmpty() ? query.viewers() : Slice.of(query.viewer());
      Stream<String> lines =
          wanted.equals(Slice.ALL) ? linesOf(file) : index.lines(file, wanted).stream();
      return lines.filter(query.mayMatch()).flatMap(ViewingFiles::parse);
    } catch (NoSuchFileException trimmed) {
      return Stream.empty();
    }
  }

  private Path next(LocalDate day) throws IOException {
    int number =
        list().stream()
            .filter(file -> dayOf(file).equals(day.toString()))
            .mapToInt(file -> Integer.parseInt(name(file), DAY_LENGTH + 1, DAY_LENGTH + 7, 10))
            .max()
            .orElse(0);
    return folder.resolve(String.format(Locale.ROOT, "%s-%06d.jsonl", day, number + 1));
  }

  private List<Path> entries(String pattern) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.filter(file -> name(file).matches(pattern)).sorted().toList();
    } catch (NoSuchFileException none) {
      return List.of();
    }
  }

  private static Stream<String> linesOf(Path file) throws IOException {
    return new String(Files.readAllBytes(file), UTF_8).lines();
  }

  /** Nothing, for a line that is torn or is still being written. */
  static Stream<ViewingRecord> parse(String line) {
    try {
      return Stream.of(Json.read(line.getBytes(UTF_8), ViewingRecord.class));
    } catch (BadInputException torn) {
      return Stream.empty();
    }
  }

  private static String dayOf(Path file) {
    return name(file).substring(0, DAY_LENGTH);
  }

  private static String name(Path file) {
    return String.valueOf(file.getFileName());
  }
}
