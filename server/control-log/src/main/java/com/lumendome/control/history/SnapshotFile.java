package com.lumendome.control.history;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import com.lumendome.host.files.AtomicFiles;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.apache.commons.io.FileUtils;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * A file that begins with the snapshot record of a {@link LogFile}. A <em>draft</em> holds no more,
 * and becomes the log by taking the entries and the log's name. So a snapshot is written once, and
 * while the old log is still in use. It can be read under any name, or none.
 */
final class SnapshotFile {
  /** A record's length and CRC. */
  static final int FRAME_BYTES = 2 * Integer.BYTES;

  private final Path path;
  private final byte[] head;
  private final Consumer<SnapshotFile> onCreate;
  private final boolean isOwn;
  private final CRC32C crc = new CRC32C();
  private volatile @Nullable FileChannel channel;
  private volatile boolean isWholeDraft;
  private volatile boolean isDiscarded;

  private SnapshotFile(Path path, byte[] head, Consumer<SnapshotFile> onCreate, boolean isOwn) {
    this.path = path;
    this.head = head;
    this.onCreate = onCreate;
    this.isOwn = isOwn;
  }

  /** It is created by the first write. {@code head} is all of the record but the state. */
  static SnapshotFile draft(Path path, byte[] head, Consumer<SnapshotFile> onCreate) {
    return new SnapshotFile(path, head, onCreate, true);
  }

  /** The log as a node finds it. It has all that is appended here already. */
  static SnapshotFile found(Path log, byte[] head) {
    return new SnapshotFile(log, head, _ -> {}, false);
  }

  boolean isDiscarded() {
    return isDiscarded;
  }

  Path path() {
    return path;
  }

  FileChannel channel() {
    return Objects.requireNonNull(channel);
  }

  /** Adds to the state. All but the last are synced. */
  void append(List<byte[]> blocks, boolean last) throws IOException {
    if (!isOwn) {
      channel = channel == null ? FileChannel.open(path, READ) : channel;
      return;
    }
    if (channel == null) {
      create();
    }
    for (byte[] block : blocks) {
      write(block);
    }
    if (last) {
      long end = channel().position();
      ByteBuffer frame = ByteBuffer.allocate(FRAME_BYTES);
      frame.putInt(Math.toIntExact(end - FRAME_BYTES)).putInt((int) crc.getValue());
      Channels.newOutputStream(channel().position(0)).write(frame.array());
      channel().position(end);
      isWholeDraft = true;
    }
    if (!last || channel().position() > SnapshotBytes.MOST_HELD_BYTES) {
      channel().force(false);
    }
  }

  private void create() throws IOException {
    onCreate.accept(this);
    AtomicFiles.createFolders(AtomicFiles.folderOf(path));
    channel =
        FileChannel.open(
            path,
            Set.of(CREATE, READ, WRITE, TRUNCATE_EXISTING),
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    channel().position(FRAME_BYTES);
    write(head);
  }

  private void write(byte[] bytes) throws IOException {
    Channels.newOutputStream(channel()).write(bytes);
    crc.update(bytes);
  }

  byte[] read(int offset, int length) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(length);
    while (bytes.hasRemaining()) {
      if (channel().read(bytes, (long) FRAME_BYTES + head.length + offset + bytes.position()) < 0) {
        throw new EOFException("the snapshot of the control log is cut short on its disk");
      }
    }
    return bytes.array();
  }

  /** True once, if it holds the whole record and nothing else. The caller may then add entries. */
  boolean claim() {
    boolean was = isWholeDraft;
    isWholeDraft = false;
    return was;
  }

  /** The disk takes a while to free a large file, which happens as it is closed. */
  void discard() {
    isDiscarded = true;
    isWholeDraft = false;
    if (isOwn) {
      FileUtils.deleteQuietly(path.toFile());
    }
    FileChannel open = channel;
    Thread.startVirtualThread(() -> IOUtils.closeQuietly(open));
  }
}
