package com.lumendome.edge.cache;

import com.lumendome.edge.cache.machine.port.Extent;
import com.lumendome.edge.cache.machine.port.ExtentName;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/**
 * One segment's row of an open extent. Items are only ever appended. Nothing is synced and nothing
 * is trusted: every read is checked, so a torn or rotten file costs only a fetch.
 *
 * <pre>
 * length u32 | a bit for each row that is full, u32 | 32 rows of entries | items, as they came
 * entry: offset u32, or 0 | CRC32C of the item, xor its key, u32
 * </pre>
 *
 * The length is the file's own after its last write. A power cut may keep the header and lose the
 * end, so a shorter file counts as empty.
 *
 * <p>The reader knows an item's <em>key</em> from the show's hashes. So an item that is intact but
 * not the one that is wanted, as in a file under a wrong name, fails the check too.
 */
final class ExtentFile implements Closeable {
  static final int ENTRY_BYTES = 2 * Integer.BYTES;
  static final int HEADER_BYTES = 2 * Integer.BYTES;

  /** "LDX1", which release 0.6.1 has in place of the length. */
  private static final long NO_LENGTH = 0x4c445831;

  private static final long MOST_BYTES = (1L << Integer.SIZE) - 1;

  private record Header(long length, int filled) {
    static Header of(RandomReader file) throws IOException {
      ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
      return file.fill(0, header)
          ? new Header(Integer.toUnsignedLong(header.getInt()), header.getInt())
          : new Header(0, 0);
    }

    boolean isCutTo(long size) {
      return size < length && length != NO_LENGTH;
    }
  }

  /** One column of the row. Its bytes are those that remain in the buffer, which stays as it is. */
  record Item(int column, int key, ByteBuffer bytes) {
    int check() {
      CRC32C crc = new CRC32C();
      crc.update(bytes.duplicate());
      return (int) crc.getValue() ^ key;
    }
  }

  private final RandomReader file;
  private final int slot;
  private final ByteBuffer row;

  ExtentFile(Path path, int slot, int columns) throws IOException {
    this.slot = slot;
    file = new RandomReader(path);
    row = file.scratch(columns * ENTRY_BYTES);
    try {
      file.fill(rowOffset(slot), row);
    } catch (IOException e) {
      file.close();
      throw e;
    }
  }

  /** A bit for each row that lacks nothing. */
  static int filled(Path path) throws IOException {
    try (RandomReader file = new RandomReader(path)) {
      Header header = Header.of(file);
      return header.isCutTo(Files.size(path)) ? 0 : header.filled;
    }
  }

  boolean has(int column) {
    return offset(column) != 0;
  }

  /** Fills the items' buffers, and returns whether all are right. Neighbors take one read. */
  boolean read(List<Item> items) throws IOException {
    List<DirectReads.Run> runs = new ArrayList<>();
    for (int i = 0; i < items.size(); ) {
      long start = offset(items.get(i).column);
      List<ByteBuffer> run = new ArrayList<>();
      for (long end = start; i < items.size() && offset(items.get(i).column) == end; i++) {
        run.add(items.get(i).bytes);
        end += run.getLast().remaining();
      }
      if (start == 0) {
        return false;
      }
      runs.add(new DirectReads.Run(start, run));
    }
    if (!file.fill(runs)) {
      return false;
    }
    for (Item item : items) {
      if (item.check() != row.getInt(item.column * ENTRY_BYTES + Integer.BYTES)) {
        return false;
      }
    }
    return true;
  }

  /** Appends the items that the row lacks or has wrong, and returns what the extent is then. */
  Extent write(FileChannel channel, ExtentName name, List<Item> items) throws IOException {
    Header before = Header.of(file);
    if (before.isCutTo(channel.size())) {
      // Its rows would point into what is appended now.
      channel.truncate(0);
      row.put(0, new byte[row.capacity()]);
      before = new Header(0, 0);
    }
    long size = channel.size();
    long start = Math.max(size, rowOffset(ExtentName.SEGMENTS));
    long end = start;
    List<ByteBuffer> added = new ArrayList<>();
    for (Item item : items) {
      int length = item.bytes.remaining();
      if (!holds(item)) {
        row.putLong(item.column * ENTRY_BYTES, end << 32 | Integer.toUnsignedLong(item.check()));
        end += length;
        added.add(item.bytes.duplicate());
      }
    }
    if (end > MOST_BYTES) {
      throw new IOException("32 s of a show may take at most 4 GiB");
    }
    if (!added.isEmpty()) {
      append(channel, added, start, size);
      put(channel, row, rowOffset(slot));
    }

    boolean full = IntStream.range(0, row.capacity() / ENTRY_BYTES).allMatch(this::has);
    int filled = full ? before.filled | 1 << slot : before.filled & ~(1 << slot);
    if (!new Header(end, filled).equals(before)) {
      put(channel, ByteBuffer.allocate(HEADER_BYTES).putInt((int) end).putInt(filled).flip(), 0);
    }
    return new Extent(name, end, filled, 0);
  }

  private boolean holds(Item item) throws IOException {
    if (!has(item.column)) {
      return false;
    }
    ByteBuffer held = ByteBuffer.allocate(item.bytes.remaining());
    return read(List.of(new Item(item.column, item.key, held))) && held.equals(item.bytes);
  }

  private static void append(
      FileChannel channel, List<ByteBuffer> added, long start, long sizeBefore) throws IOException {
    ByteBuffer[] buffers = added.toArray(ByteBuffer[]::new);
    try {
      for (channel.position(start); added.getLast().hasRemaining(); ) {
        channel.write(buffers);
      }
    } catch (IOException e) {
      channel.truncate(sizeBefore); // A part would take room that nobody counts.
      throw e;
    }
  }

  private static void put(FileChannel channel, ByteBuffer bytes, long offset) throws IOException {
    for (ByteBuffer left = bytes.duplicate(); left.hasRemaining(); ) {
      channel.write(left, offset + left.position());
    }
  }

  private long offset(int column) {
    return Integer.toUnsignedLong(row.getInt(column * ENTRY_BYTES));
  }

  private long rowOffset(int number) {
    return HEADER_BYTES + (long) number * row.capacity();
  }

  @Override
  public void close() {
    file.close();
  }
}
