package com.lumendome.traces.disk;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.SstPartitionerFactory;
import org.rocksdb.SstPartitionerFixedPrefixFactory;
import org.rocksdb.util.Environment;

/** Loads RocksDB, and tunes it for a trace store. */
final class RocksEngine {
  /**
   * The largest step of a purge merges four write buffers into the first level, or one table into
   * those below it. These sizes keep either within three quarters of the reserve.
   */
  static final long TABLE_BYTES = 32 << 20;

  private static final long FIRST_LEVEL_BYTES = 128 << 20;
  private static final long COMPACTION_BYTES = 192 << 20;

  private RocksEngine() {}

  /** The launcher has the library beside the jar, so that the temporary folder is not needed. */
  @SuppressWarnings("restricted")
  static void load() {
    try {
      System.loadLibrary(Environment.getJniLibraryName("rocksdb"));
      RocksDB.loadLibrary();
    } catch (UnsatisfiedLinkError startedWithoutTheLauncher) {
      unpack();
    }
  }

  /** Left to itself, the engine leaves 17 MB in the temporary folder each time it is killed. */
  private static void unpack() {
    try {
      Path unpacked = Files.createTempDirectory("lumen-rocksdb");
      NativeLibraryLoader.getInstance().loadLibrary(unpacked.toString());
      RocksDB.loadLibrary();
      Files.deleteIfExists(unpacked.resolve(Environment.getJniLibraryFileName("rocksdb")));
      Files.delete(unpacked);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static Options options(BloomFilter filter) {
    // The manifest names the first and last key of files that are long gone, and those may be keys
    // of deleted chunks. With these, each change begins a new one.
    Properties freshManifest = new Properties();
    freshManifest.setProperty("max_manifest_file_size", "1");
    freshManifest.setProperty("max_manifest_space_amp_pct", "0");
    try (DBOptions base = DBOptions.getDBOptionsFromProps(freshManifest);
        ColumnFamilyOptions tables = new ColumnFamilyOptions();
        // Each kind of row has its own tables, so purging a few small rows rewrites no chunks.
        SstPartitionerFactory byKind = new SstPartitionerFixedPrefixFactory(1)) {
      return tune(new Options(base, tables), filter).setSstPartitionerFactory(byKind);
    }
  }

  private static Options tune(Options options, BloomFilter filter) {
    return options
        .setCreateIfMissing(true)
        .setManualWalFlush(true)
        .setCompressionType(CompressionType.LZ4_COMPRESSION)
        .setBytesPerSync(1 << 20)
        .setWriteBufferSize(TABLE_BYTES)
        .setTargetFileSizeBase(TABLE_BYTES)
        .setMaxBytesForLevelBase(FIRST_LEVEL_BYTES)
        .setMaxCompactionBytes(COMPACTION_BYTES)
        // Each new log would claim a write buffer's worth, and so all that is left on a full disk.
        .setAllowFAllocate(false)
        .setMaxOpenFiles(1_024)
        .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
        .setKeepLogFileNum(4)
        .setTableFormatConfig(
            new BlockBasedTableConfig().setFilterPolicy(filter).setBlockSize(16 * 1024));
  }
}
