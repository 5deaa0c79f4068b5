package com.lumendome.control.history;

import com.lumendome.config.DataFolder;
import com.lumendome.control.StateImage;
import com.lumendome.control.history.upgrade.OldWitness;
import com.lumendome.host.files.AtomicFiles;
import com.lumendome.host.files.DiskProbe;
import com.lumendome.host.files.RestartWitness;
import com.lumendome.host.files.RestartWitness.Mark;
import com.lumendome.media.BadInputException;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.security.SecureRandom;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.input.BoundedInputStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link LogDisk} in a folder of its own.
 *
 * <pre>
 * log:      record*
 * record:   length u32 | CRC32C u32 | kind u8 | body
 * SNAPSHOT: cluster utf | term i32 | index i64 | id i64 | members utf | state
 * ENTRY:    index i64 | term i32 | id i64 | after i64 | part utf | change
 * TERM:     term i32 | a byte that release 0.6.1 expects
 * SEAL:     an empty utf | series i64 | count i64
 * </pre>
 *
 * <p>A member that is sure of its disk ends each sync with a seal, and gives the {@link
 * RestartWitness} the same mark. An older copy of the file has a lower count, or another series.
 */
public final class LogFile implements LogDisk, AutoCloseable {
  private static final byte SNAPSHOT = 1;
  private static final byte ENTRY = 2;
  private static final byte TERM = 3;
  private static final byte SEAL = 4;

  /** Far more than any but a snapshot has. A damaged length must not fill the heap. */
  private static final int MOST_RECORD_BYTES = 16 << 20;

  private static final Logger LOG = LoggerFactory.getLogger(LogFile.class);

  private final Path file;
  private final String owner;
  private final SnapshotDrafts drafts;
  private final Function<Path, RestartWitness> witnesses;
  private @Nullable RestartWitness witness;
  private volatile @Nullable FileChannel channel;
  private @Nullable FileChannel lock;
  private LogHistory loaded = new LogHistory(LogSnapshot.NONE);
  private volatile boolean written;
  private int loadedTerm;

  /** The last in the file. Once that is loaded, null unless the disk is sure. */
  private @Nullable Mark seal;

  /** Of the last seal, if release 0.6.1 made it for this owner. */
  private @Nullable String oldEra;

  /** A folder that was sealed for another {@code owner} counts as a copy. */
  public LogFile(Path folder, String owner) {
    this(folder, owner, RestartWitness::new);
  }

  LogFile(Path folder, String owner, Function<Path, RestartWitness> witnesses) {
    file = fileIn(folder);
    drafts = new SnapshotDrafts(folder);
    this.owner = owner;
    this.witnesses = witnesses;
  }

  public static Path fileIn(Path folder) {
    return folder.resolve("log");
  }

  /** False if another process has the folder. One that cannot be written to needs no lock. */
  public boolean lock() {
    try {
      Path folder = AtomicFiles.createFolders(AtomicFiles.folderOf(file));
      lock =
          FileChannel.open(
              folder.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
      if (!DataFolder.tryLock(lock)) {
        return false;
      }
      drafts.deleteLeftovers();
      return true;
    } catch (IOException e) {
      LOG.debug("cannot lock {}", file, e);
      return true;
    }
  }

  /** Writes to the disk and changes nothing that is kept. Any thread may call this. */
  public void probe() throws IOException {
    requireFile();
    FileChannel held = lock;
    if (held != null) {
      DiskProbe.writeTo(held);
    }
    witness().renewIfGone();
  }

  @Override
  public Found load() {
    boolean sure = false;
    try (DataInputStream in =
        new DataInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
      for (long left = Files.size(file); left > 0; ) {
        int length = in.readInt();
        int crc = in.readInt();
        left -= (long) SnapshotFile.FRAME_BYTES + length;
        if (length <= 0 || left < 0) {
          throw damage();
        }
        read(in, length, crc);
      }
      sure = isWitnessed();
    } catch (NoSuchFileException empty) {
      LOG.debug("there is no {}", file);
    } catch (IOException e) {
      // A power cut leaves this too, in a record that was never acknowledged.
      LOG.warn("{} is used only up to index {}: {}", file, loaded.last().index(), e.toString());
    }
    seal = sure ? seal : null;
    Found found = new Found(loaded, loadedTerm, sure);
    loaded = new LogHistory(LogSnapshot.NONE);
    return found;
  }

  private boolean isWitnessed() throws IOException {
    if (oldEra != null) {
      return OldWitness.spend(AtomicFiles.folderOf(file), oldEra, Files.size(file));
    }
    Mark last = seal == null ? null : witness().recall().orElse(null);
    return seal != null
        && last != null
        && last.series() == owned(seal).series()
        && last.count() <= seal.count();
  }

  /** Made at its first use, when the folder has been locked. A follower needs none. */
  private synchronized RestartWitness witness() {
    if (witness == null) {
      witness = witnesses.apply(AtomicFiles.folderOf(file));
    }
    return witness;
  }

  private Mark owned(Mark mark) {
    return new Mark(mark.series() ^ owner.hashCode(), mark.count());
  }

  private static IOException damage() {
    return new IOException("a record is damaged");
  }

  private void read(DataInputStream in, int length, int crc) throws IOException {
    in.mark(1);
    boolean isSnapshot = in.readByte() == SNAPSHOT;
    in.reset();
    if (isSnapshot) {
      readSnapshot(BoundedInputStream.builder().setInputStream(in).setMaxCount(length).get(), crc);
      return;
    }
    byte[] record = in.readNBytes(Math.min(length, MOST_RECORD_BYTES));
    if (record.length < length || crc != SnapshotBytes.crcOf(record)) {
      throw damage();
    }
    take(new DataInputStream(new ByteArrayInputStream(record)));
  }

  private void readSnapshot(InputStream record, int crc) throws IOException {
    CRC32C found = new CRC32C();
    DataInputStream in = new DataInputStream(new CheckedInputStream(record, found));
    in.readByte();
    LogPosition at = new LogPosition(in.readUTF(), in.readInt(), in.readLong(), in.readLong());
    List<String> members = in.readUTF().lines().toList();
    SnapshotFile whole = SnapshotFile.found(file, headOf(at, members));
    drafts.becomeLog(whole);
    SnapshotBytes.Writer state = new SnapshotBytes.Writer(whole);
    in.transferTo(state);
    if (crc != (int) found.getValue()) {
      throw damage();
    }
    loaded = new LogHistory(new LogSnapshot(at, members, state.finish()));
  }

  private void take(DataInputStream in) throws IOException {
    switch (in.readByte()) {
      case ENTRY ->
          loaded.put(
              new LoggedChange(
                  in.readLong(),
                  in.readInt(),
                  new LogChange(in.readLong(), in.readLong(), in.readUTF(), in.readAllBytes())));
      case TERM -> loadedTerm = in.readInt();
      case SEAL -> {
        String fingerprint = in.readUTF();
        seal = fingerprint.isEmpty() ? new Mark(in.readLong(), in.readLong()) : null;
        oldEra = fingerprint.startsWith("[" + owner + ",") ? in.readUTF() : null;
      }
      default -> throw new BadInputException(file + " is from a later release");
    }
  }

  @Override
  public SnapshotBytes.Writer newSnapshot(LogPosition at, List<String> members) {
    return new SnapshotBytes.Writer(drafts.next(headOf(at, members)));
  }

  private static byte[] headOf(LogPosition at, List<String> members) {
    return recordOf(
        SNAPSHOT,
        out -> {
          out.writeUTF(at.cluster());
          out.writeInt(at.term());
          out.writeLong(at.index());
          out.writeLong(at.id());
          out.writeUTF(String.join("\n", members));
        });
  }

  @Override
  public void rewrite(LogHistory history, int term) throws IOException {
    SnapshotFile draft = draftOf(history.snapshot());
    channel = draft.channel();
    try {
      append(history.entries());
      appendTerm(term);
      force();
      Files.move(draft.path(), file, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      if (history.snapshot().bytes().isOnHeap()) {
        drafts.giveUp(draft);
      }
      throw e;
    }
    drafts.becomeLog(draft);
    AtomicFiles.sync(AtomicFiles.folderOf(file));
    written = true;
    tellWitness();
  }

  /** The one in which the snapshot was written, if that is still unused, or else a copy. */
  private SnapshotFile draftOf(LogSnapshot snapshot) throws IOException {
    SnapshotFile own = snapshot.bytes().file();
    if (own != null) {
      drafts.use(own);
      if (own.claim()) {
        return own;
      }
    }
    SnapshotFile copy = drafts.next(headOf(snapshot.at(), snapshot.members()));
    try {
      snapshot.bytes().moveTo(copy);
    } catch (IOException e) {
      drafts.giveUp(copy);
      throw e;
    }
    if (own != null) {
      drafts.giveUp(own);
    }
    copy.claim();
    return copy;
  }

  @Override
  public void append(List<LoggedChange> entries) throws IOException {
    for (LoggedChange entry : entries) {
      write(
          ENTRY,
          out -> {
            out.writeLong(entry.index());
            out.writeInt(entry.term());
            out.writeLong(entry.change().id());
            out.writeLong(entry.change().after());
            out.writeUTF(entry.change().part());
            out.write(entry.change().bytes());
          });
    }
  }

  @Override
  public void appendTerm(int term) throws IOException {
    write(
        TERM,
        out -> {
          out.writeInt(term);
          out.writeByte(0);
        });
  }

  @Override
  public void seal() throws IOException {
    if (seal == null) {
      seal = new Mark(new SecureRandom().nextLong(), 0);
      sync();
    }
  }

  @Override
  public void unseal() throws IOException {
    seal = null;
    witness().forget();
  }

  @Override
  public void sync() throws IOException {
    force();
    requireFile();
    tellWitness();
  }

  @Override
  public void close() throws IOException {
    drafts.close();
    IOUtils.close(lock);
  }

  /** A file that is open takes writes even after it has been deleted. */
  private void requireFile() throws IOException {
    if (written && !Files.exists(file)) {
      throw new IOException(file + " is gone; restart the node");
    }
  }

  private void force() throws IOException {
    if (seal != null) {
      Mark next = new Mark(seal.series(), seal.count() + 1);
      seal = next;
      write(
          SEAL,
          out -> {
            out.writeUTF("");
            out.writeLong(next.series());
            out.writeLong(next.count());
          });
    }
    Objects.requireNonNull(channel).force(false);
  }

  private void tellWitness() throws IOException {
    if (seal != null) {
      witness().keep(owned(seal));
    }
  }

  private void write(byte kind, StateImage.Section body) throws IOException {
    byte[] record = recordOf(kind, body);
    DataOutputStream out =
        new DataOutputStream(
            new BufferedOutputStream(Channels.newOutputStream(Objects.requireNonNull(channel))));
    out.writeInt(record.length);
    out.writeInt(SnapshotBytes.crcOf(record));
    out.write(record);
    out.flush();
  }

  private static byte[] recordOf(byte kind, StateImage.Section body) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    bytes.write(kind);
    try {
      body.writeTo(new DataOutputStream(bytes));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }
}
