package com.lumendome.traces.operator;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.attribute.PosixFilePermissions.asFileAttribute;
import static java.nio.file.attribute.PosixFilePermissions.fromString;
import static java.util.stream.Collectors.groupingBy;

import com.lumendome.host.files.AtomicFiles;
import com.lumendome.host.files.Folders;
import com.lumendome.media.Digest;
import com.lumendome.media.TraceChunk;
import com.lumendome.traces.wire.Entry.Chunk;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * What an export wrote: {@code SHOW/VIEWER-VIEWING.csv} for each viewing, and {@code chunks.csv}.
 *
 * @param gaps why it may be incomplete; none if it is whole
 */
public record Export(long viewings, long chunks, List<String> gaps) {
  public static final String LISTING = "chunks.csv";

  /** Written first and removed last, so that an export that was cut short says so too. */
  public static final String INCOMPLETE = "INCOMPLETE.txt";

  /** A file's name may have 255 bytes, and an escaped viewer's name can have 384. */
  private static final int MAX_NAME_CHARS = 180;

  /** About one page of a store, so that the next is fetched while all cores write this one. */
  static final int BATCH_CHUNKS = 1_024;

  private static final int SYNCS_AT_ONCE = 64;

  private static final byte[] TRACE_HEADER = "t_ms,yaw_deg,pitch_deg\n".getBytes(US_ASCII);

  /** Each file is closed too, so that it stays so when it is moved. */
  private static final FileAttribute<?> PRIVATE_FILE = asFileAttribute(fromString("rw-------"));

  private static final FileAttribute<?> PRIVATE_FOLDER = asFileAttribute(fromString("rwx------"));

  /** One chunk as text. */
  private record Part(String file, byte[] rows, String listingLine) {
    static Part of(Chunk chunk) {
      TraceChunk decoded = TraceChunk.decode(chunk.bytes());
      String show = chunk.show().toString();
      String viewer = escape(chunk.viewer());
      String viewing = HexFormat.of().toHexDigits(decoded.viewing());
      String file = show + "/" + shorten(viewer) + "-" + viewing + ".csv";
      String number = Integer.toUnsignedString(decoded.number());
      String digest = Digest.of(chunk.bytes()).toString();
      return new Part(
          file,
          csvRows(decoded),
          String.join(",", show, viewer, viewing, number, digest, file) + "\n");
    }
  }

  public static Export write(MergedRead read, Path folder) throws IOException {
    // Files of an earlier export could hold traces that have since been deleted.
    Folders.makePrivate(Folders.createEmpty(folder));
    Files.createFile(folder.resolve(LISTING), PRIVATE_FILE);
    Files.createFile(folder.resolve(INCOMPLETE), PRIVATE_FILE);
    Files.writeString(folder.resolve(INCOMPLETE), "the export did not finish\n");
    AtomicFiles.sync(folder.resolve(INCOMPLETE));
    AtomicFiles.sync(folder);
    long viewings = 0;
    long chunks = 0;
    try (Writer listing = Files.newBufferedWriter(folder.resolve(LISTING))) {
      listing.write("show,viewer,viewing,number,sha256,file\n");
      for (List<Chunk> batch = nextBatch(read); !batch.isEmpty(); batch = nextBatch(read)) {
        chunks += batch.size();
        List<Part> parts = batch.parallelStream().map(Part::of).toList();
        viewings +=
            parts.stream().collect(groupingBy(Part::file)).values().parallelStream()
                .mapToInt(ofFile -> append(folder, ofFile) ? 1 : 0)
                .sum();
        for (Part part : parts) {
          listing.write(part.listingLine());
        }
      }
    }
    syncAll(folder);
    if (read.gaps().isEmpty()) {
      Files.delete(folder.resolve(INCOMPLETE));
    } else {
      Files.write(folder.resolve(INCOMPLETE), read.gaps());
    }
    AtomicFiles.sync(folder);
    AtomicFiles.sync(AtomicFiles.folderOf(folder));
    return new Export(viewings, chunks, read.gaps());
  }

  /** Many at once, since a file system commits those together. */
  private static void syncAll(Path folder) throws IOException {
    try (Stream<Path> paths = Files.walk(folder)) {
      paths.gather(Gatherers.mapConcurrent(SYNCS_AT_ONCE, Export::sync)).forEach(_ -> {});
    }
  }

  private static Path sync(Path path) {
    try {
      AtomicFiles.sync(path);
      return path;
    } catch (IOException e) {
      throw new UncheckedIOException(path + ": " + e.getMessage(), e);
    }
  }

  private static List<Chunk> nextBatch(MergedRead read) {
    List<Chunk> batch = new ArrayList<>();
    for (Chunk chunk; batch.size() < BATCH_CHUNKS && (chunk = read.next()) != null; ) {
      batch.add(chunk);
    }
    return batch;
  }

  /** Says whether it began the file, which a viewing that spans two batches does only once. */
  private static boolean append(Path folder, List<Part> parts) {
    Path file = folder.resolve(parts.getFirst().file());
    boolean begins = !Files.exists(file);
    try {
      Path showFolder = Objects.requireNonNull(file.getParent());
      if (!Files.isDirectory(showFolder)) {
        Files.createDirectories(showFolder, PRIVATE_FOLDER);
      }
      if (begins) {
        Files.createFile(file, PRIVATE_FILE);
      }
      try (OutputStream out =
          new BufferedOutputStream(Files.newOutputStream(file, APPEND), 1 << 16)) {
        out.write(begins ? TRACE_HEADER : new byte[0]);
        for (Part part : parts) {
          out.write(part.rows());
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(file + ": " + e.getMessage(), e);
    }
    return begins;
  }

  /** Percent-encoded, so that no name is a path, an option, a wildcard or a spreadsheet formula. */
  private static String escape(String viewer) {
    String text =
        URLEncoder.encode(viewer, UTF_8)
            .replace("+", "%20")
            .replace("*", "%2A")
            .replace(".", "%2E");
    return text.startsWith("-") ? "%2D" + text.substring(1) : text;
  }

  private static String shorten(String name) {
    return name.length() <= MAX_NAME_CHARS
        ? name
        : name.substring(0, MAX_NAME_CHARS)
            + "~"
            + Digest.of(name.getBytes(UTF_8)).toString().substring(0, 32);
  }

  private static byte[] csvRows(TraceChunk chunk) {
    StringBuilder text = new StringBuilder(24 * chunk.samples().size());
    for (TraceChunk.Sample sample : chunk.samples()) {
      text.append(sample.mediaMs());
      appendAngle(text, sample.pose().yawDeg());
      appendAngle(text, sample.pose().pitchDeg());
      text.append('\n');
    }
    return text.toString().getBytes(US_ASCII);
  }

  /** Chunks hold hundredths of a degree, so two decimals are exact. */
  private static void appendAngle(StringBuilder text, double deg) {
    int hundredths = (int) Math.round(Math.abs(deg) * 100);
    text.append(deg < 0 ? ",-" : ",").append(hundredths / 100).append('.');
    text.append((char) ('0' + hundredths / 10 % 10)).append((char) ('0' + hundredths % 10));
  }
}
