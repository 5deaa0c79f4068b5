package com.lumendome.origin.storage;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Catalog;
import com.lumendome.media.SegmentIndex;
import com.lumendome.origin.storage.ShowStorage.OpenRange;
import com.lumendome.origin.storage.ShowStorage.Span;
import com.lumendome.transport.http.ByteRange;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufInputStream;
import io.netty.buffer.PooledByteBufAllocator;
import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps in memory the packs and indexes that many sites want at once, so that a bucket gets one
 * request for each. It keeps only what matches the show's id, so no repair can outdate it. Whether
 * a show may still be served is for the caller to know. See journal/origin-bundles.md.
 */
public final class KeptPacks implements ShowReader {
  /** Half a minute of a show at every level. */
  public static final long USUAL_LIMIT_BYTES = 512 << 20;

  /** A lone viewer asks up to four times, and for an eighth of the pack's bytes in all. */
  static final int ASKS_TO_KEEP = 12;

  static final long COUNTING_US = 10_000_000;

  private static final Pattern OF_A_SEGMENT =
      Pattern.compile("([^/]+)/([0-9]{1,9})/(index|[0-9]\\.pack)");

  private static final Logger LOG = LoggerFactory.getLogger(KeptPacks.class);

  private final ShowStorage bucket;
  private final long limitBytes;
  private final Executor threads;
  private final LongSupplier clockUs;
  private final Map<String, Catalog> catalogs = new ConcurrentHashMap<>();

  // Guarded by this. The first to be kept is the one that was asked for longest ago.
  private final SequencedMap<String, ByteBuf> kept = new LinkedHashMap<>(16, 0.75f, true);
  private final Map<String, Integer> asks = new HashMap<>();
  private long keptBytes;
  private long countedSinceUs;

  /** No request waits for a whole pack, which is read on {@code threads}. */
  public KeptPacks(ShowStorage bucket, long limitBytes, Executor threads, LongSupplier clockUs) {
    this.bucket = bucket;
    this.limitBytes = limitBytes;
    this.threads = threads;
    this.clockUs = clockUs;
    countedSinceUs = clockUs.getAsLong();
  }

  @Override
  public OpenRange open(String path, String rangeHeader) throws IOException {
    ByteBuf file = borrow(path);
    if (file == null) {
      return bucket.open(path, rangeHeader);
    }
    try {
      ByteRange range = ByteRange.of(rangeHeader, file.readableBytes());
      ByteBuf part = file.retainedSlice((int) range.start(), (int) range.length());
      return new OpenRange(
          range, Channels.newChannel(new ByteBufInputStream(part, /* releaseOnClose= */ true)));
    } finally {
      file.release();
    }
  }

  /** The spans go to the bucket together, and so side by side, unless all their packs are kept. */
  @Override
  public void read(List<Span> spans, ByteBuffer out) throws IOException {
    Map<String, ByteBuf> packs = new HashMap<>();
    List<String> paths = spans.stream().map(Span::path).distinct().toList();
    paths.forEach(path -> packs.computeIfAbsent(path, this::borrow));
    try {
      if (packs.size() < paths.size()) {
        bucket.read(spans, out);
        return;
      }
      for (Span span : spans) {
        ByteBuf pack = packs.get(span.path());
        if (pack == null || span.offset() + span.length() > pack.readableBytes()) {
          throw new EOFException(span.path() + " is too short");
        }
        out.put(pack.nioBuffer((int) span.offset(), span.length()));
      }
    } finally {
      packs.values().forEach(ByteBuf::release);
    }
  }

  /** Returns the file for the caller to release, or counts that it is wanted. */
  private synchronized @Nullable ByteBuf borrow(String path) {
    ByteBuf file = kept.get(path);
    if (file != null) {
      return file.retain();
    }
    if (clockUs.getAsLong() - countedSinceUs >= COUNTING_US) {
      countedSinceUs = clockUs.getAsLong();
      asks.clear();
      catalogs.clear();
    }
    if (asks.merge(path, 1, Integer::sum) == ASKS_TO_KEEP) {
      threads.execute(() -> load(path));
    }
    return null;
  }

  private void load(String path) {
    Matcher names = OF_A_SEGMENT.matcher(path);
    try {
      if (names.matches()) {
        keep(path, checked(names.group(1), Integer.parseInt(names.group(2)), names.group(3)));
      }
    } catch (IOException | BadInputException e) {
      LOG.debug("{} is not kept", path, e); // The requests themselves meet the same fault.
    }
  }

  private byte[] checked(String folder, int segment, String name) throws IOException {
    Catalog catalog = catalogs.get(folder);
    if (catalog == null) {
      catalog = new StoredCopy(bucket, folder).catalog();
      catalogs.put(folder, catalog);
    }
    byte[] indexFile = bucket.read(folder + "/" + segment + "/index");
    SegmentIndex index = SegmentIndex.decode(ByteBuffer.wrap(indexFile));
    if (segment >= catalog.manifest().segments()
        || !index.digest().equals(catalog.indexDigest(segment))) {
      throw new BadInputException("its index is damaged");
    }
    if (name.equals("index")) {
      return indexFile;
    }
    byte[] pack = bucket.read(folder + "/" + segment + "/" + name);
    int level = Integer.parseInt(name.substring(0, name.indexOf('.')));
    if (!SegmentFiles.isIntact(new ByteArrayInputStream(pack), index, level)) {
      throw new BadInputException("it is damaged");
    }
    return pack;
  }

  private synchronized void keep(String path, byte[] bytes) {
    if (!kept.containsKey(path)) {
      kept.put(path, PooledByteBufAllocator.DEFAULT.directBuffer(bytes.length).writeBytes(bytes));
      keptBytes += bytes.length;
    }
    while (keptBytes > limitBytes) {
      ByteBuf oldest = kept.pollFirstEntry().getValue();
      keptBytes -= oldest.readableBytes();
      oldest.release();
    }
  }
}
