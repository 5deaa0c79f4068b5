package com.lumendome.traces.operator;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.lumendome.node.files.AtomicFiles;
import com.lumendome.node.files.Folders;
import com.lumendome.node.http.Json;
import com.lumendome.traces.ShowHistory;
import com.lumendome.traces.wire.DeleteIntent;
import com.lumendome.traces.wire.Entry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A whole backup in a folder:
 *
 * <pre>
 * backup.json     the {@link Summary}
 * deletes         entries: viewers' tombstones, and the records of shows' deletes
 * chunks-1 ...    entries: the chunks
 * SHA256SUMS      of all those, as sha256sum writes it
 * </pre>
 *
 * The sums are written last, when all else is on disk, so a backup that was cut short has none.
 */
public final class Backup {
  private static final int FORMAT = 1;
  private static final String SUMMARY = "backup.json";
  private static final String DELETES = "deletes";
  private static final String SUMS = "SHA256SUMS";

  /** A part is held in memory whole. */
  private static final int PART_BYTES = 16 << 20;

  /** The deletes of two million viewers. */
  private static final int MAX_FILE_BYTES = 256 << 20;

  private static final Pattern SUM = Pattern.compile("([0-9a-f]{64})  (\\S+)");

  /**
   * What a backup holds.
   *
   * @param began it has every chunk that was saved, and every delete that succeeded, before this
   * @param intents the stores' {@link DeleteIntent}s; null up to version 0.4.0
   * @param authority tells clusters apart: the digest of their {@code ca.pem}; null up to 0.4.0
   * @param heads those of the groups when it began; null up to 0.6.0
   * @param leftOutParts those whose chunks crowd maps had left out; null up to 0.6.0
   */
  public record Summary(
      int format,
      Instant began,
      long chunks,
      int deletes,
      int parts,
      @Nullable List<String> intents,
      @Nullable String authority,
      @Nullable List<GroupHeads> heads,
      @Nullable List<Integer> leftOutParts) {}

  private final Path folder;
  private final Map<String, Digest> sums = new HashMap<>();
  private final Summary summary;

  private Backup(Path folder) throws IOException {
    this.folder = folder;
    if (!Files.isDirectory(folder)) {
      throw new BadInputException(folder + " is not a folder");
    }
    for (String line : new String(bytes(SUMS), UTF_8).lines().toList()) {
      Matcher sum = SUM.matcher(line);
      if (!sum.matches()) {
        throw notWhole(SUMS + " is damaged");
      }
      sums.put(sum.group(2), Digest.parse(sum.group(1)));
    }
    summary = Json.read(checked(SUMMARY), Summary.class);
    if (summary.format != FORMAT) {
      throw new BadInputException(
          folder
              + " is a backup in format "
              + summary.format
              + ", and this version reads only format "
              + FORMAT);
    }
    if (summary.began == null || summary.parts != sums.size() - 2) {
      throw notWhole(SUMS + " does not fit " + SUMMARY);
    }
  }

  /** Reads every byte, and throws {@link BadInputException} unless the backup is whole. */
  public static Backup open(Path folder) throws IOException {
    Backup backup = new Backup(folder);
    long chunks = 0;
    for (int part = 1; part <= backup.summary.parts; part++) {
      chunks += backup.chunks(part).size();
    }
    if (chunks != backup.summary.chunks || backup.deletes().size() != backup.summary.deletes) {
      throw backup.notWhole("its files do not hold what " + SUMMARY + " says");
    }
    return backup;
  }

  /** Copies what the stores hold, and this machine's log of deletes, into a new or empty folder. */
  public static Summary write(TraceClient client, Instant now, Path folder, LongConsumer progress)
      throws IOException {
    Folders.makePrivate(Folders.createEmpty(folder));
    // Before the stores are read, or a show's delete could be here together with its chunks.
    Set<Entry> logged = client.log().finished();
    List<GroupHeads> heads = client.heads();
    MergedRead read = client.readAllMarked();
    Set<Entry> news = DeleteLog.portable(read.deletes());
    news.addAll(ShowHistory.in(read.deletes().all()));
    news.removeAll(logged);
    news.removeAll(client.log().showHistory());
    client.log().addOrWarn(news);
    return write(read, logged, client.authority(), heads, now, folder, progress);
  }

  /** The folder is empty. {@code progress} is told how many chunks are written. */
  public static Summary write(
      MergedRead read,
      Set<Entry> moreDeletes,
      @Nullable String authority,
      List<GroupHeads> heads,
      Instant began,
      Path folder,
      LongConsumer progress)
      throws IOException {

    Set<Entry> deletes = DeleteLog.portable(read.deletes());
    deletes.addAll(moreDeletes);
    StringBuilder sums = new StringBuilder(save(folder, DELETES, Entry.encodeAll(deletes)));
    ByteArrayOutputStream inMaps = new ByteArrayOutputStream();
    ByteArrayOutputStream leftOut = new ByteArrayOutputStream();
    List<Integer> leftOutParts = new ArrayList<>();
    long chunks = 0;
    int parts = 0;
    for (boolean ended = false; !ended; inMaps.reset(), leftOut.reset()) {
      while (!ended && inMaps.size() + leftOut.size() < PART_BYTES) {
        Entry.Chunk chunk = read.next();
        ended = chunk == null;
        if (chunk != null) {
          (read.wasLeftOut() ? leftOut : inMaps).writeBytes(chunk.encode());
          chunks++;
        }
      }
      if (!read.gaps().isEmpty()) {
        throw new IOException(
            folder + " is no whole backup, so remove it: " + String.join("; ", read.gaps()));
      }
      sums.append(save(folder, partName(++parts), inMaps.toByteArray()));
      if (leftOut.size() > 0) {
        sums.append(save(folder, partName(++parts), leftOut.toByteArray()));
        leftOutParts.add(parts);
      }
      if (!ended) {
        progress.accept(chunks);
      }
    }
    List<String> intents =
        read.deletes().all().stream()
            .filter(note -> DeleteIntent.in(note).isPresent())
            .map(Entry::viewer)
            .sorted()
            .toList();
    Summary summary =
        new Summary(
            FORMAT, began, chunks, deletes.size(), parts, intents, authority, heads, leftOutParts);
    sums.append(save(folder, SUMMARY, Json.write(summary)));
    save(folder, SUMS, sums.toString().getBytes(UTF_8));
    AtomicFiles.sync(AtomicFiles.folderOf(folder));
    return summary;
  }

  public Summary summary() {
    return summary;
  }

  Set<Entry> deletes() throws IOException {
    List<Entry> entries = Entry.readAll(checked(DELETES));
    if (!entries.stream().allMatch(DeleteLog::isPortable)) {
      throw notWhole(DELETES + " holds something else");
    }
    return new HashSet<>(entries);
  }

  boolean isLeftOut(int part) {
    return summary.leftOutParts != null && summary.leftOutParts.contains(part);
  }

  /** Parts count from 1. */
  List<Entry.Chunk> chunks(int part) throws IOException {
    List<Entry.Chunk> chunks = new ArrayList<>();
    for (Entry entry : Entry.readAll(checked(partName(part)))) {
      if (!(entry instanceof Entry.Chunk chunk)) {
        throw notWhole(partName(part) + " holds something else");
      }
      chunks.add(chunk);
    }
    return chunks;
  }

  private static String partName(int part) {
    return "chunks-" + part;
  }

  /** Returns the file's line among the sums. */
  private static String save(Path folder, String name, byte[] bytes) throws IOException {
    AtomicFiles.writePrivate(folder.resolve(name), bytes);
    return Digest.of(bytes) + "  " + name + "\n";
  }

  private byte[] checked(String name) throws IOException {
    byte[] bytes = bytes(name);
    if (!Digest.of(bytes).equals(sums.get(name))) {
      throw notWhole(name + " does not match " + SUMS);
    }
    return bytes;
  }

  private byte[] bytes(String name) throws IOException {
    try (InputStream in = Files.newInputStream(folder.resolve(name))) {
      return in.readNBytes(MAX_FILE_BYTES);
    } catch (NoSuchFileException e) {
      throw notWhole("it has no file " + name);
    }
  }

  private BadInputException notWhole(String why) {
    return new BadInputException(folder + " is no whole backup: " + why);
  }
}
