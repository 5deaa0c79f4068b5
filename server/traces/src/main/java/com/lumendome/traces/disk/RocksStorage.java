package com.lumendome.traces.disk;

import com.lumendome.media.BadInputException;
import com.lumendome.traces.disk.Storage.Change;
import com.lumendome.traces.disk.Storage.WriteFailedException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.CompactRangeOptions.BottommostLevelCompaction;
import org.rocksdb.MutableDBOptions;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Status;
import org.rocksdb.WALRecoveryMode;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Storage in a RocksDB folder. Writes collect in the write-ahead log's buffer, and one sync makes
 * them all safe. On a full disk it carries on read-only until there is room again. Any other
 * failure of a write, and any loss of what was synced, ends it for good: the store must start
 * again, and catch up as from an old disk.
 */
public final class RocksStorage implements Storage, AutoCloseable {
  /** Left free for the engine's own flushes and compactions. */
  public static final long RESERVE_BYTES = 512L << 20;

  private static final Pattern LOCKED = Pattern.compile("lock hold by|While lock file");

  private static final byte[] AFTER_ALL_KEYS = {-1};

  /** Enough for a tombstone, and the rows that it removes. */
  private static final long LEAST_ERASE_BYTES = 1 << 20;

  /** What a purge of a store with next to nothing in it may need. */
  private static final long LEAST_PURGE_BYTES = 16 << 20;

  /**
   * A flush and three compactions. Each takes its own room, so a disk near the reserve runs one.
   */
  private static final int JOBS = 4;

  private static final int JOBS_NEAR_RESERVE = 2;

  /** A disk can be full of files and not of bytes, so free space need not show that it has room. */
  private static final long REOPEN_NS = 5_000_000_000L;

  private static final Logger LOG = LoggerFactory.getLogger(RocksStorage.class);

  static {
    RocksEngine.load();
  }

  private final Path folder;
  private final StoreFolder files;
  private final FileStore disk;
  private final ReservedSpace reservedSpace;
  private final ScrapFile scrapFile;
  private final long reserveBytes;
  private final BloomFilter filter = new BloomFilter(10);
  private final Options options = RocksEngine.options(filter);
  private final WriteOptions unsynced = new WriteOptions();
  private final WriteBatch batch = new WriteBatch();
  private final CompactRangeOptions toTheBottom =
      new CompactRangeOptions()
          .setExclusiveManualCompaction(false)
          .setBottommostLevelCompaction(BottommostLevelCompaction.kForce);
  private CompletableFuture<?> rewriting = CompletableFuture.completedFuture(null);
  private RocksDB db;
  private CommitChain chain;
  private boolean linkedCommit;
  private boolean writable;
  private int jobs;
  private long tooFewBytesToOpen;
  private long failedToOpenNs;
  private long syncedSequence;
  private @Nullable UncheckedIOException fatal;
  private @Nullable String logDamage;
  private volatile @Nullable String tableDamage;
  private boolean hadRoom = true;

  /** Opens the folder, and makes it if it is missing. */
  public RocksStorage(Path folder, long reserveBytes) {
    this.folder = folder.toAbsolutePath();
    this.reserveBytes = reserveBytes;
    try {
      this.files = new StoreFolder(this.folder);
      this.disk = Files.getFileStore(this.folder);
      this.reservedSpace = new ReservedSpace(this.folder);
      this.db = open(usualOpenBytes());
      this.scrapFile = new ScrapFile(this.folder);
    } catch (IOException | RocksDBException e) {
      String message = folder + ": cannot open the trace store: " + e.getMessage();
      throw needsOperator(e)
          ? new BadInputException(message, e)
          : new UncheckedIOException(message, new IOException(e));
    }
    this.chain = new CommitChain(this);
    if (chain.isBroken()) {
      close();
      throw new BadInputException(
          folder
              + " mixes files of different times, so entries are missing from it. Empty it, and the store copies them from its peers");
    }
  }

  /**
   * Other errors may pass, as when the disk is mounted late, so the store is to be started again.
   */
  static boolean needsOperator(Exception e) {
    return e instanceof FileAlreadyExistsException
        || (e instanceof RocksDBException engine
            && (!has(engine, Status.Code.IOError)
                || LOCKED.matcher(String.valueOf(e.getMessage())).find()));
  }

  private static boolean has(RocksDBException e, Status.Code code) {
    return e.getStatus() != null && e.getStatus().getCode() == code;
  }

  private static boolean isNoSpace(RocksDBException e) {
    return e.getStatus() != null && e.getStatus().getSubCode() == Status.SubCode.NoSpace;
  }

  /** Why a read has failed, if one has met a damaged file. Any thread may ask. */
  public Optional<String> tableDamage() {
    return Optional.ofNullable(tableDamage);
  }

  /** What the engine said of its log, if it had to drop the records from a damaged one on. */
  public Optional<String> logDamage() {
    return Optional.ofNullable(logDamage);
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    try {
      return engine().get(key);
    } catch (RocksDBException e) {
      throw unreadable(e);
    }
  }

  @Override
  public void scan(byte[] prefix, byte[] from, BiPredicate<byte[], byte[]> visitor) {
    // Without a bound, the engine would step over all removed rows up to the next living one.
    try (Slice end = new Slice(prefix.length == 0 ? AFTER_ALL_KEYS : Layout.afterAll(prefix));
        ReadOptions bounded = new ReadOptions().setIterateUpperBound(end);
        RocksIterator rows = engine().newIterator(bounded)) {
      for (rows.seek(from); rows.isValid(); rows.next()) {
        byte[] key = rows.key();
        if (!Layout.startsWith(key, prefix) || !visitor.test(key, rows.value())) {
          return;
        }
      }
      // An iterator that meets damage only looks finished.
      rows.status();
    } catch (RocksDBException e) {
      throw unreadable(e);
    }
  }

  @Override
  public void write(List<Change> changes) {
    try {
      batch.clear();
      for (Change change :
          linkedCommit
              ? changes
              : Stream.concat(chain.nextLink().stream(), changes.stream()).toList()) {
        byte[] value = change.value();
        if (change.wholePrefix()) {
          batch.deleteRange(change.key(), Layout.afterAll(change.key()));
        } else if (value == null) {
          batch.delete(change.key());
        } else {
          batch.put(change.key(), value);
        }
      }
      engine().write(unsynced, batch);
      linkedCommit = true;
    } catch (RocksDBException e) {
      throw failed(e);
    }
  }

  @Override
  public void sync() {
    try {
      long sequence = engine().getLatestSequenceNumber();
      db.flushWal(true);
      syncedSequence = sequence;
      linkedCommit = false;
    } catch (RocksDBException e) {
      throw failed(e);
    }
  }

  @Override
  public void keepScrap(byte[] bytes) {
    scrapFile.write(bytes);
  }

  @Override
  public byte @Nullable [] scrap() {
    return scrapFile.read();
  }

  /** Throws if the folder has lost its files, since what was just synced is then on no disk. */
  @Override
  public boolean hasRoom() {
    engine();
    try {
      if (writable && !files.intact()) {
        throw new IOException(
            "its files were removed while it ran. Start it again, and it copies them from its peers");
      }
      reopenIfReadOnly(usualOpenBytes());
      long freeBytes = disk.getUsableSpace();
      if (rewriting.isDone()) {
        reservedSpace.growTowards(purgeBytes(), freeBytes, reserveBytes);
      }
      fitJobs(freeBytes);
      boolean hasRoom = writable && freeBytes >= reserveBytes;
      if (hadRoom && !hasRoom) {
        LOG.warn("{}: the disk is nearly full, so uploads are refused", folder);
      }
      hadRoom = hasRoom;
      return hasRoom;
    } catch (IOException e) {
      throw unreadable(e);
    }
  }

  @Override
  public boolean makeRoomToErase() {
    engine();
    try {
      if (!hasSpace(purgeBytes())) {
        reservedSpace.release();
      }
      if (writable && rewriting.isCompletedExceptionally()) {
        // After a failed flush the engine refuses all work until it is opened again.
        sync();
        reopen(LEAST_ERASE_BYTES);
      }
      reopenIfReadOnly(LEAST_ERASE_BYTES);
      fitJobs(disk.getUsableSpace());
      return writable && hasSpace(LEAST_ERASE_BYTES);
    } catch (IOException e) {
      throw unreadable(e);
    }
  }

  @Override
  public CompletableFuture<?> rewrite(List<byte[]> prefixes) {
    TableRewrite rewrite = new TableRewrite(engine(), files, toTheBottom);
    rewriting =
        rewriting.handleAsync(
            (_, _) -> {
              rewrite.run(prefixes);
              return true;
            },
            task -> Thread.ofPlatform().name("purge").daemon().start(task));
    return rewriting;
  }

  @Override
  public void close() {
    closeEngine();
    toTheBottom.close();
    batch.close();
    unsynced.close();
    options.close();
    filter.close();
  }

  private void closeEngine() {
    toTheBottom.setCanceled(true);
    rewriting.handle((_, _) -> db).join();
    rewriting = CompletableFuture.completedFuture(null);
    toTheBottom.setCanceled(false);
    db.close();
  }

  /** With less than this free, the engine is opened for writing only for a delete. */
  private long usualOpenBytes() {
    return reserveBytes / 4;
  }

  /** The room that a purge may need: a copy of the store, or of its largest step. */
  private long purgeBytes() {
    try {
      long stored =
          db.getLongProperty("rocksdb.total-sst-files-size")
              + db.getLongProperty("rocksdb.cur-size-all-mem-tables");
      return Math.min(LEAST_PURGE_BYTES + 2 * stored, reserveBytes / 4 * 3);
    } catch (RocksDBException e) {
      throw unreadable(e);
    }
  }

  private int jobsFor(long freeBytes) {
    return freeBytes / 2 < reserveBytes ? JOBS_NEAR_RESERVE : JOBS;
  }

  /** The engine writes its options to a file, for which there must be room. */
  private void fitJobs(long freeBytes) {
    if (writable && freeBytes >= LEAST_ERASE_BYTES && jobs != jobsFor(freeBytes)) {
      try {
        db.setDBOptions(
            MutableDBOptions.builder().setMaxBackgroundJobs(jobsFor(freeBytes)).build());
        jobs = jobsFor(freeBytes);
      } catch (RocksDBException e) {
        LOG.debug("{}: the engine's options cannot be changed now", folder, e);
      }
    }
  }

  private void reopenIfReadOnly(long leastFreeBytes) throws IOException {
    boolean mayHaveRoom =
        System.nanoTime() - failedToOpenNs >= REOPEN_NS || hasSpace(tooFewBytesToOpen + 1);
    if (!writable && mayHaveRoom && hasSpace(leastFreeBytes)) {
      reopen(leastFreeBytes);
    }
  }

  private boolean hasSpace(long bytes) throws IOException {
    return disk.getUsableSpace() >= bytes;
  }

  /** Whichever way it opens, everything that can then be read is synced. */
  private RocksDB open(long leastFreeBytes) throws IOException, RocksDBException {
    RocksDB opened;
    try {
      opened = open(leastFreeBytes, WALRecoveryMode.TolerateCorruptedTailRecords);
    } catch (RocksDBException e) {
      if (!has(e, Status.Code.Corruption)) {
        throw e;
      }
      // Replay stops at the first damaged record. What is left is an old disk, with no gaps,
      // and catch-up restores the rest.
      opened = open(leastFreeBytes, WALRecoveryMode.PointInTimeRecovery);
      logDamage = e.getMessage();
    }
    if (opened.getLatestSequenceNumber() < syncedSequence) {
      opened.close();
      throw new IOException(
          "it has lost what it had synced. Start it again, and it copies that from its peers");
    }
    syncedSequence = opened.getLatestSequenceNumber();
    return opened;
  }

  private RocksDB open(long leastFreeBytes, WALRecoveryMode recovery)
      throws IOException, RocksDBException {
    options.setWalRecoveryMode(recovery);
    files.syncLogs();
    writable = false;
    long freeBytes = disk.getUsableSpace();
    if (freeBytes >= leastFreeBytes || !Files.exists(folder.resolve("CURRENT"))) {
      try {
        jobs = jobsFor(freeBytes);
        RocksDB opened = RocksDB.open(options.setMaxBackgroundJobs(jobs), folder.toString());
        files.opened();
        writable = true;
        tooFewBytesToOpen = 0;
        return opened;
      } catch (RocksDBException e) {
        // Opening turns the log into a table, and that can fill the disk by itself.
        if (!isNoSpace(e)) {
          throw e;
        }
        if (!Files.exists(folder.resolve("CURRENT"))) {
          // Not bad input: the node is to be started again, and will run once there is room.
          throw new UncheckedIOException(
              folder + ": the disk is too full to begin a trace store", new IOException(e));
        }
        tooFewBytesToOpen = freeBytes;
        failedToOpenNs = System.nanoTime();
      }
    }
    return RocksDB.openReadOnly(options, folder.toString());
  }

  private void reopen(long leastFreeBytes) {
    closeEngine();
    try {
      db = open(leastFreeBytes);
      chain = new CommitChain(this);
      linkedCommit = false;
    } catch (IOException | RocksDBException e) {
      throw end(unreadable(e));
    } catch (UncheckedIOException e) {
      throw end(e);
    }
  }

  /** A caller may swallow the failure that ended it, so every later call fails too. */
  private RocksDB engine() {
    if (fatal != null) {
      throw fatal;
    }
    return db;
  }

  private UncheckedIOException end(UncheckedIOException cause) {
    fatal = cause;
    return cause;
  }

  private WriteFailedException failed(RocksDBException e) {
    LOG.warn("{}: a write failed: {}", folder, e.getMessage());
    if (writable && (!isNoSpace(e) || !files.intact())) {
      throw end(
          new UncheckedIOException(
              folder + ": cannot write the trace store: " + e.getMessage(), new IOException(e)));
    }
    reopen(usualOpenBytes());
    return new WriteFailedException(folder + ": " + e.getMessage(), e);
  }

  private UncheckedIOException unreadable(Exception e) {
    if (e instanceof RocksDBException engine && has(engine, Status.Code.Corruption)) {
      tableDamage = e.getMessage();
    }
    return new UncheckedIOException(
        folder + ": cannot read the trace store: " + e.getMessage(), new IOException(e));
  }
}
