package com.lumendome.control.history;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The bytes of a snapshot. A small one is on the heap, so that a usual node follows the log even if
 * its disk hangs. A large one is in a {@link SnapshotFile}, as far as the disk took it. Any thread
 * may read it, and may then wait for the disk.
 */
public final class SnapshotBytes {
  /** Small against a region of the collector. */
  private static final int BLOCK_BYTES = 256 << 10;

  /**
   * So much is gathered on the heap, and then written and synced. A sync of the log may have to
   * wait for all that is unwritten on its disk, so that must stay little.
   */
  static final int MOST_HELD_BYTES = 8 << 20;

  private static final Logger LOG = LoggerFactory.getLogger(SnapshotBytes.class);

  /** Its {@code bytes} are null if only the file has them. */
  private record Block(byte @Nullable [] bytes, int crc) {}

  private record Place(List<Block> blocks, @Nullable SnapshotFile file) {}

  private final int length;
  private volatile Place place;
  private volatile boolean damaged;

  private SnapshotBytes(int length, Place place) {
    this.length = length;
    this.place = place;
  }

  /** On the heap, however many. */
  public static SnapshotBytes of(byte[] bytes) {
    Writer writer = Writer.onHeap();
    writer.write(bytes, 0, bytes.length);
    return writer.finish();
  }

  public int length() {
    return length;
  }

  /** Whether a read has failed. */
  boolean isDamaged() {
    return damaged;
  }

  /** Whether a read never waits. */
  public boolean isOnHeap() {
    return place.file == null;
  }

  @Nullable SnapshotFile file() {
    return place.file;
  }

  /** Copies it into an empty file, from which a large one is read afterwards. */
  void moveTo(SnapshotFile other) throws IOException {
    Writer writer = new Writer(other);
    from(0).transferTo(writer);
    SnapshotBytes copy = writer.finishInFile();
    if (length >= MOST_HELD_BYTES) {
      place = copy.place;
    }
  }

  /** The stream's {@code available} is all that is left. */
  public InputStream from(int offset) {
    return new InputStream() {
      private int position = offset;
      private ByteBuffer rest = ByteBuffer.allocate(0);

      @Override
      public int available() {
        return length - position;
      }

      @Override
      public int read() throws IOException {
        byte[] one = new byte[1];
        return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
      }

      @Override
      public int read(byte[] into, int at, int most) throws IOException {
        if (position >= length) {
          return most == 0 ? 0 : -1;
        }
        if (!rest.hasRemaining()) {
          rest = ByteBuffer.wrap(block(position / BLOCK_BYTES)).position(position % BLOCK_BYTES);
        }
        int count = Math.min(most, rest.remaining());
        rest.get(into, at, count);
        position += count;
        return count;
      }
    };
  }

  /** Other nodes build their state from it, so what the disk gives back is checked. */
  private byte[] block(int number) throws IOException {
    Place now = place;
    Block block = now.blocks.get(number);
    if (block.bytes != null) {
      return block.bytes;
    }
    try {
      int start = number * BLOCK_BYTES;
      byte[] bytes =
          Objects.requireNonNull(now.file).read(start, Math.min(BLOCK_BYTES, length - start));
      if (crcOf(bytes) != block.crc) {
        throw new IOException("the snapshot of the control log is damaged on its disk");
      }
      return bytes;
    } catch (IOException e) {
      damaged |= now.equals(place);
      throw e;
    }
  }

  static int crcOf(byte[] bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes);
    return (int) crc.getValue();
  }

  /** Never fails: what the disk refuses stays on the heap. One thread at a time. */
  public static final class Writer extends OutputStream {
    private final @Nullable SnapshotFile file;
    private final List<Block> blocks = new ArrayList<>();
    private final ByteArrayOutputStream open = new ByteArrayOutputStream();
    private int length;
    private int blocksInFile;
    private @Nullable IOException failure;

    Writer(@Nullable SnapshotFile file) {
      this.file = file;
    }

    public static Writer onHeap() {
      return new Writer(null);
    }

    public int length() {
      return length;
    }

    @Override
    public void write(int one) {
      write(new byte[] {(byte) one}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int from, int count) {
      for (int done = 0; done < count; ) {
        int some = Math.min(count - done, BLOCK_BYTES - open.size());
        open.write(bytes, from + done, some);
        done += some;
        length = Math.addExact(length, some);
        if (open.size() == BLOCK_BYTES) {
          endBlock();
        }
        if (length % MOST_HELD_BYTES == 0) {
          spill(false);
        }
      }
    }

    public SnapshotBytes finish() {
      endBlock();
      if (blocksInFile > 0) {
        spill(true);
      }
      return written();
    }

    private SnapshotBytes finishInFile() throws IOException {
      endBlock();
      spill(true);
      if (failure != null) {
        throw failure;
      }
      return written();
    }

    /** Gives the room on the disk back, in place of {@link #finish}. */
    public void abandon() {
      if (file != null) {
        file.discard();
      }
    }

    private SnapshotBytes written() {
      return new SnapshotBytes(
          length, new Place(List.copyOf(blocks), blocksInFile > 0 ? file : null));
    }

    private void endBlock() {
      if (open.size() > 0) {
        byte[] bytes = open.toByteArray();
        blocks.add(new Block(bytes, crcOf(bytes)));
        open.reset();
      }
    }

    private void spill(boolean last) {
      if (file == null || failure != null) {
        return;
      }
      List<Block> held = blocks.subList(blocksInFile, blocks.size());
      try {
        file.append(held.stream().map(it -> Objects.requireNonNull(it.bytes)).toList(), last);
        held.replaceAll(it -> new Block(null, it.crc));
        blocksInFile = blocks.size();
      } catch (IOException e) {
        LOG.debug("the disk takes no more of a snapshot", e);
        failure = e;
        if (blocksInFile == 0) {
          file.discard();
        }
      }
    }
  }
}
