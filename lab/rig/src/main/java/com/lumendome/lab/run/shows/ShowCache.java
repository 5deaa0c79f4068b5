package com.lumendome.lab.run.shows;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.lumendome.host.files.Folders;
import com.lumendome.lab.scenario.Film;
import com.lumendome.lab.scenario.Scenario;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.lumendome.origin.publishing.Publisher;
import com.lumendome.origin.publishing.ShowMaker;
import com.lumendome.origin.publishing.SyntheticShow;
import com.lumendome.origin.storage.ShowFolder;
import com.lumendome.packager.VideoShow;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.Stream;

/**
 * Published shows, kept from run to run. Any number of processes may share the folder: a show is
 * published by one of them, and is not evicted while one of them has it open.
 *
 * <pre>
 * KEY/ID/...   a show, a bucket of them, or measurements of a film; KEY ends in its size in bytes, or a video's usual size
 * KEY.lock     byte 0 is held shared while in use, byte 1 exclusively while publishing
 * </pre>
 */
public final class ShowCache implements Closeable {
  /** About eleven minutes of show at real size. Shows in use may exceed it. */
  static final long USUAL_LIMIT_BYTES = 12L << 30;

  private final Path folder;
  private final long limitBytes;
  private final Map<String, FileChannel> inUse = new HashMap<>();
  private final Map<SegmentPool, ShowFolder> pools = new HashMap<>();
  private final Map<Map.Entry<Scenario.Show, SegmentPool>, Path> pooled = new HashMap<>();

  public interface EntryWriter {
    void write(Path draft) throws IOException;
  }

  ShowCache(Path folder, long limitBytes) throws IOException {
    this.folder = Files.createDirectories(folder);
    this.limitBytes = limitBytes;
  }

  public static ShowCache ofUser() throws IOException {
    String caches = System.getenv().getOrDefault("XDG_CACHE_HOME", "");
    Path parent =
        caches.isEmpty() ? Path.of(System.getProperty("user.home"), ".cache") : Path.of(caches);
    return new ShowCache(parent.toAbsolutePath().resolve("lumen-dome/shows"), USUAL_LIMIT_BYTES);
  }

  /** Puts a link to each of the scenario's shows into each folder, publishing those not cached. */
  public void linkInto(List<Path> folders, Scenario scenario, Consumer<String> steps)
      throws IOException {
    for (Scenario.Show show : scenario.shows()) {
      Path published = get(scenario, show, steps);
      for (Path shows : folders) {
        Path link = Files.createDirectories(shows).resolve(published.getFileName());
        Files.deleteIfExists(link);
        Files.createSymbolicLink(link, published);
      }
    }
  }

  /** The same as below, but made of the pool if the scenario needs that. */
  public Path get(Scenario scenario, Scenario.Show show, Consumer<String> steps)
      throws IOException {
    if (show.video() != null && show.video().tiles().isPresent()) {
      throw new BadInputException("'tiles' is only for simulations; leave it out for a real run");
    }
    return show.video() == null && SegmentPool.isNeededOnDisk(scenario)
        ? getPooled(show, SegmentPool.of(scenario, show), steps)
        : get(show, scenario.byteScaleOf(show), steps);
  }

  /** The show's folder, which is named by its id. */
  public Path get(Scenario.Show show, double byteScale, Consumer<String> steps) throws IOException {
    Film video = show.video();
    if (video == null) {
      return getSynthetic(
          new SyntheticShow(show.id(), show.seed(), show.seconds(), byteScale),
          show.seed(),
          byteScale,
          steps);
    }
    ShowMaker maker =
        new VideoShow(
            show.id(), video.file(), OptionalInt.of(show.seconds()), video.codec(), steps);
    return obtain(
        maker.recipe() + "-" + Publisher.diskBytes(show.seconds(), byteScale),
        maker,
        () -> steps.accept("Publishing " + show.id() + " from " + video.file()),
        everyTenSeconds(steps));
  }

  /** The folder of a synthetic show that is made of the {@link SegmentPool}. */
  Path getPooled(Scenario.Show show, SegmentPool pool, Consumer<String> steps) throws IOException {
    Path published = pooled.get(Map.entry(show, pool));
    if (published == null) {
      PooledShow maker = new PooledShow(show, pool, folderOf(pool, steps));
      published = obtain(maker.recipe() + "-" + maker.diskBytes(), maker, () -> {}, _ -> {});
      pooled.put(Map.entry(show, pool), published);
    }
    return published;
  }

  private ShowFolder folderOf(SegmentPool pool, Consumer<String> steps) throws IOException {
    ShowFolder published = pools.get(pool);
    if (published == null) {
      published = new ShowFolder(getSynthetic(pool.maker(), 0, pool.byteScale(), steps));
      pools.put(pool, published);
    }
    return published;
  }

  private Path getSynthetic(
      SyntheticShow maker, long seed, double byteScale, Consumer<String> steps) throws IOException {
    long bytes = Publisher.diskBytes(maker.seconds(), byteScale);
    return obtain(
        syntheticRecipe(maker, seed, byteScale) + "-" + bytes,
        maker,
        () -> steps.accept("Publishing " + maker.title() + " (" + bytes / 1_000_000 + " MB)"),
        _ -> {});
  }

  private Path obtain(String key, ShowMaker maker, Runnable announce, IntConsumer progress)
      throws IOException {
    Path entry =
        obtain(
            key,
            draft -> {
              announce.run();
              new Publisher(draft).publish(maker, progress);
            });
    return list(entry).stream()
        .filter(path -> Files.exists(path.resolve("manifest")))
        .findFirst()
        .orElseThrow(() -> new IOException(entry + " is damaged; delete it"));
  }

  /** The folder of this key, which is written first if it is not cached. */
  public Path obtain(String key, EntryWriter writer) throws IOException {
    Path entry = folder.resolve(key);
    FileChannel locks = inUse.get(key);
    if (locks == null) {
      locks = locks(key);
      inUse.put(key, locks);
      locks.lock(0, 1, true);
    }
    try (FileLock _ = locks.lock(1, 1, false)) {
      if (!Files.isDirectory(entry)) {
        evictFor(bytesOf(key));
        Path draft = folder.resolve("draft-" + key);
        Folders.delete(draft);
        writer.write(draft);
        Files.move(draft, entry);
      }
    }
    Files.setLastModifiedTime(entry, FileTime.from(Instant.now()));
    return entry;
  }

  /** The id of a tiny show stands for the synthesiser and the file formats, should they change. */
  private static Digest syntheticRecipe(ShowMaker show, long seed, double byteScale)
      throws IOException {
    Path scratch = Files.createTempDirectory("lumen-show");
    try {
      Digest maker = new Publisher(scratch).publish(show.title(), seed, 1, 1e-4, _ -> {}).id();
      return Digest.of((maker + " " + show.seconds() + " " + byteScale).getBytes(UTF_8));
    } finally {
      Folders.delete(scratch);
    }
  }

  private static IntConsumer everyTenSeconds(Consumer<String> steps) {
    AtomicInteger told = new AtomicInteger();
    return done -> {
      if (done / 10 > told.getAndSet(done / 10)) {
        steps.accept("Encoded " + done + " s");
      }
    };
  }

  private void evictFor(long newBytes) throws IOException {
    List<Path> oldestFirst =
        list(folder).stream()
            .filter(Files::isDirectory)
            .sorted(Comparator.comparingLong(entry -> entry.toFile().lastModified()))
            .toList();
    long total = newBytes + oldestFirst.stream().mapToLong(e -> bytesOf(keyOf(e))).sum();
    for (Path entry : oldestFirst) {
      String key = keyOf(entry);
      if (total > limitBytes && !inUse.containsKey(key)) {
        try (FileChannel locks = locks(key)) {
          if (locks.tryLock(0, 1, false) != null && Files.exists(entry)) {
            // Renamed first, so that a show that is half deleted is never taken for a whole one.
            Path draft = folder.resolve("draft-" + key);
            Folders.delete(entry.equals(draft) ? draft : Files.move(entry, draft));
            total -= bytesOf(key);
          }
        }
      }
    }
  }

  private FileChannel locks(String key) throws IOException {
    return FileChannel.open(folder.resolve(key + ".lock"), CREATE, READ, WRITE);
  }

  private static String keyOf(Path entry) {
    return entry.toFile().getName().replace("draft-", "");
  }

  private static long bytesOf(String key) {
    return Long.parseLong(key.substring(key.indexOf('-') + 1));
  }

  private static List<Path> list(Path folder) throws IOException {
    try (Stream<Path> entries = Files.list(folder)) {
      return entries.toList();
    }
  }

  @Override
  public void close() throws IOException {
    for (FileChannel locks : inUse.values()) {
      locks.close();
    }
  }
}
