package com.lumendome.traces.operator;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.host.Json;
import com.lumendome.host.files.AtomicFiles;
import com.lumendome.host.files.Folders;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.lumendome.state.erasures.ErasureSummary;
import com.lumendome.state.erasures.Generations;
import com.lumendome.state.erasures.ShowEras;
import com.lumendome.traces.upgrade.OldDeletes;
import com.lumendome.traces.wire.BanNote;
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
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A whole backup in a folder:
 *
 * <pre>
 * backup.json     the {@link Summary}
 * deletes         entries: a {@link DeleteList}
 * chunks-1 ...    entries: the chunks
 * SHA256SUMS      of all those, as sha256sum writes it
 * </pre>
 *
 * The sums are written last, when all else is on disk, so a backup that was cut short has none.
 */
public final class Backup {
  /** Format 1, up to release 0.6.1, names no cluster and no eras. */
  private static final int FORMAT = 2;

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
   * @param intents in format 1, the times of shows' deletes; null up to version 0.4.0
   * @param authority tells clusters apart: the digest of their {@code ca.pem}; null up to 0.4.0
   * @param cluster its id; null if the control log had yet to take the stores over
   * @param eras by id, those of the shows that have another than the first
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
      @Nullable String cluster,
      @Nullable Map<String, Set<String>> eras,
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
    if (summary.format < 1 || summary.format > FORMAT) {
      throw new BadInputException(
          folder
              + " is a backup in format "
              + summary.format
              + ", and this version reads only formats 1 to "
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
    if (chunks != backup.summary.chunks
        || Entry.readAll(backup.checked(DELETES)).size() != backup.summary.deletes) {
      throw backup.notWhole("its files do not hold what " + SUMMARY + " says");
    }
    return backup;
  }

  /** Copies what the stores hold, and this machine's log of deletes, into a new or empty folder. */
  public static Summary write(TraceClient client, Instant now, Path folder, LongConsumer progress)
      throws IOException {
    Folders.makePrivate(Folders.createEmpty(folder));
    // Before the stores are read, or a show's delete could be here together with its chunks.
    DeleteList logged = client.log().read();
    ErasureSummary erasures = client.erasures().summary();
    erasures.shows().forEach((show, eras) -> logged.addErased(show, eras.erased()));
    boolean logOwnsStores = !client.needsImport();
    MergedRead read = client.readAllMarked();
    client.log().addOrWarn(logged.addHeld(read.deletes()).entries());
    return write(
        read, logged, logOwnsStores ? erasures : null, client.authority(), now, folder, progress);
  }

  /**
   * The folder is empty. {@code progress} is told how many chunks are written, and {@code erasures}
   * is null if its eras are not those of these stores.
   */
  public static Summary write(
      MergedRead read,
      DeleteList known,
      @Nullable ErasureSummary erasures,
      String authority,
      Instant began,
      Path folder,
      LongConsumer progress)
      throws IOException {
    Set<Entry> deletes = known.entries();
    StringBuilder sums = new StringBuilder(save(folder, DELETES, Entry.encodeAll(deletes)));
    ByteArrayOutputStream inMaps = new ByteArrayOutputStream();
    ByteArrayOutputStream leftOut = new ByteArrayOutputStream();
    List<Integer> leftOutParts = new ArrayList<>();
    Map<Digest, Set<Integer>> generations = new HashMap<>();
    long chunks = 0;
    int parts = 0;
    for (boolean ended = false; !ended; inMaps.reset(), leftOut.reset()) {
      while (!ended && inMaps.size() + leftOut.size() < PART_BYTES) {
        Entry.Chunk chunk = read.next();
        ended = chunk == null;
        if (chunk != null) {
          (read.wasLeftOut() ? leftOut : inMaps).writeBytes(chunk.inGeneration(0).encode());
          chunks++;
          if (Generations.isDrawn(chunk.generation())) {
            generations.computeIfAbsent(chunk.show(), _ -> new HashSet<>()).add(chunk.generation());
          }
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
    Map<String, Set<String>> eras = new TreeMap<>();
    String cluster = erasures == null ? null : erasures.cluster();
    if (erasures == null) {
      DeleteList carriedOut = new DeleteList().addHeld(read.deletes());
      carriedOut.shows().forEach(show -> eras.put(show, carriedOut.unnamedEra(show)));
    } else {
      erasures.shows().forEach((show, its) -> eras.put(show, its.held()));
      // A rebuilt log goes on in the era that a lost delete has ended, but not in its generation.
      generations.forEach(
          (show, drawn) -> {
            Set<String> names = new TreeSet<>(erasures.of(show.toString()).held());
            drawn.forEach(generation -> names.add(Generations.eraOf(generation)));
            eras.put(show.toString(), names);
          });
    }
    Summary summary =
        new Summary(
            FORMAT,
            began,
            chunks,
            deletes.size(),
            parts,
            List.of(),
            authority,
            cluster,
            eras,
            leftOutParts);
    sums.append(save(folder, SUMMARY, Json.write(summary)));
    save(folder, SUMS, sums.toString().getBytes(UTF_8));
    AtomicFiles.sync(AtomicFiles.folderOf(folder));
    return summary;
  }

  public Summary summary() {
    return summary;
  }

  DeleteList deletes() throws IOException {
    List<Entry> entries = Entry.readAll(checked(DELETES));
    if (entries.stream().anyMatch(Entry.Chunk.class::isInstance)) {
      throw notWhole(DELETES + " holds something else");
    }
    List<String> times = Objects.requireNonNullElse(summary.intents, List.of());
    return new DeleteList()
        .add(entries)
        .add(times.stream().map(it -> new Entry.Tombstone(BanNote.NO_SHOW, it)).toList());
  }

  /** Those that a show's chunks here are from. {@code listed} is what {@link #deletes} returned. */
  Set<String> erasOf(String show, DeleteList listed) {
    if (summary.eras == null) {
      return Set.of(
          OldDeletes.eraAfter(
              listed.erased(show), summary.intents == null ? summary.began : Instant.EPOCH));
    }
    return summary.eras.getOrDefault(
        show,
        summary.cluster == null
            ? new DeleteList().unnamedEra(show)
            : ShowEras.first(summary.cluster).held());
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
