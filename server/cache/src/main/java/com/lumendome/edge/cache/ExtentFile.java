package com.lumendome.edge.cache;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.lumendome.edge.cache.machine.port.Extent;
import com.lumendome.edge.cache.machine.port.ExtentName;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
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
 * "LDX1" | a bit for each row that is full, u32 | 32 rows of entries | items, as they came
 * entry: offset u32, or 0 | CRC32C of the item, xor its key, u32
 * </pre>
 *
 * The reader knows an item's <em>key</em> from the show's hashes. So an item that is intact but not
 * the one that is wanted, as in a file under a wrong name, fails the check too.
 */
final class ExtentFile implements Closeable {
  static final int ENTRY_BYTES = 2 * Integer.BYTES;
  static final int HEADER_BYTES = 2 * Integer.BYTES;

  private static final int MAGIC = 0x4c445831;
  private static final long MOST_BYTES = 1L << Integer.SIZE;

  /** One column of the row. Its bytes are those that remain in the buffer, which stays as it is. */
  record Item(int column, int key, ByteBuffer bytes) {
    int check() {
      CRC32C crc = new CRC32C();
      crc.update(bytes.duplicate());
      return (int) crc.getValue() ^ key;
    }
  }

  private final FileChannel channel;
  private final int slot;
  private final ByteBuffer row;

  private ExtentFile(FileChannel channel, int slot, int columns, boolean locks) throws IOException {
    this.channel = channel;
    this.slot = slot;
    row = ByteBuffer.allocate(columns * ENTRY_BYTES);
    try {
      if (locks) {
        channel.lock();
      }
      fill(channel, row, rowOffset(slot));
    } catch (IOException | OverlappingFileLockException e) {
      channel.close();
      throw e;
    }
  }

  static ExtentFile toRead(Path path, int slot, int columns) throws IOException {
    return new ExtentFile(FileChannel.open(path), slot, columns, false);
  }

  /** Locks the file until it is closed, since another site may share it. It follows no link. */
  static ExtentFile toWrite(Path path, int slot, int columns) throws IOException {
    return new ExtentFile(
        FileChannel.open(path, CREATE, READ, WRITE, NOFOLLOW_LINKS), slot, columns, true);
  }

  /** A bit for each row that lacks nothing. */
  static int filled(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      return filled(channel);
    }
  }

  boolean has(int column) {
    return offset(column) != 0;
  }

  /** Fills the item's buffer, and returns whether that is now right. */
  boolean read(Item item) throws IOException {
    return has(item.column)
        && fill(channel, item.bytes, offset(item.column))
        && item.check() == row.getInt(item.column * ENTRY_BYTES + Integer.BYTES);
  }

  /** Appends the items that the row lacks or has wrong, and returns what the extent is then. */
  Extent write(ExtentName name, List<Item> items) throws IOException {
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
      append(added, start, size);
      put(row, rowOffset(slot));
    }
    int before = filled(channel);
    boolean full = IntStream.range(0, row.capacity() / ENTRY_BYTES).allMatch(this::has);
    int filled = full ? before | 1 << slot : before & ~(1 << slot);
    if (filled != before || size == 0) {
      put(ByteBuffer.allocate(HEADER_BYTES).putInt(MAGIC).putInt(filled).flip(), 0);
    }
    return new Extent(name, end, filled, 0);
  }

  void sync() throws IOException {
    channel.force(false);
  }

  private boolean holds(Item item) throws IOException {
    if (!has(item.column)) {
      return false;
    }
    ByteBuffer held = ByteBuffer.allocate(item.bytes.remaining());
    return read(new Item(item.column, item.key, held)) && held.equals(item.bytes);
  }

  private void append(List<ByteBuffer> added, long start, long sizeBefore) throws IOException {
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

  private void put(ByteBuffer bytes, long offset) throws IOException {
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

  private static int filled(FileChannel channel) throws IOException {
    ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
    return fill(channel, header, 0) && header.getInt() == MAGIC ? header.getInt() : 0;
  }

  /** Returns false if the file ends too soon. */
  static boolean fill(FileChannel channel, ByteBuffer bytes, long offset) throws IOException {
    for (ByteBuffer left = bytes.slice(); left.hasRemaining(); ) {
      if (channel.read(left, offset + left.position()) < 0) {
        return false;
      }
    }
    return true;
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
