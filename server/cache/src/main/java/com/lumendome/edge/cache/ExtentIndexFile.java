package com.lumendome.edge.cache;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import com.lumendome.edge.cache.machine.port.Extent;
import com.lumendome.edge.cache.machine.port.ExtentName;
import com.lumendome.media.Digest;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A disk's lasting index, which is replaced whole. One that is lost costs the extents' popularity,
 * since all else can be found again in the extents.
 *
 * <pre>
 * "LDI1" | entries | CRC32C of all before it, u32
 * entry: show 32 | kind u8 | stretch u32 | bytes u64 | filled u32 | rank in ms, f64
 * </pre>
 */
record ExtentIndexFile(Path path) {
  private static final Logger LOG = LoggerFactory.getLogger(ExtentIndexFile.class);
  private static final int MAGIC = 0x4c444931;
  private static final int ENTRY_BYTES = Digest.BYTES + 1 + 4 + 8 + 4 + 8;

  /** Twice what the most extents take. */
  private static final int MOST_BYTES = 64 << 20;

  private static final List<ExtentName.Kind> KINDS = List.of(ExtentName.Kind.values());

  /** Empty if the file is missing or damaged. */
  List<Extent> load() {
    try (InputStream file = Files.newInputStream(path)) {
      ByteBuffer in = ByteBuffer.wrap(file.readNBytes(MOST_BYTES));
      int end = in.limit() - Integer.BYTES;
      if (end % ENTRY_BYTES != Integer.BYTES
          || in.getInt() != MAGIC
          || in.getInt(end) != crc(in, end)) {
        throw new IOException("it is damaged");
      }
      List<Extent> extents = new ArrayList<>();
      Map<Digest, Digest> shows = new HashMap<>();
      while (in.position() < end) {
        Digest show = shows.computeIfAbsent(Digest.read(in), first -> first);
        int kind = in.get();
        if (kind >= KINDS.size()) {
          throw new IOException("it lists files that this release does not read");
        }
        ExtentName name = new ExtentName(show, KINDS.get(kind), in.getInt());
        extents.add(new Extent(name, in.getLong(), in.getInt(), in.getDouble()));
      }
      return extents;
    } catch (NoSuchFileException none) {
      return List.of();
    } catch (IOException e) {
      LOG.warn("{} will be made anew: {}", path, e.toString());
      return List.of();
    }
  }

  void save(List<Extent> extents) throws IOException {
    ByteBuffer out = ByteBuffer.allocate(2 * Integer.BYTES + extents.size() * ENTRY_BYTES);
    out.putInt(MAGIC);
    for (Extent extent : extents) {
      ExtentName name = extent.name();
      name.show().write(out).put((byte) KINDS.indexOf(name.kind())).putInt(name.stretch());
      out.putLong(extent.bytes()).putInt(extent.filled()).putDouble(extent.rankMs());
    }
    out.putInt(crc(out, out.position())).flip();
    Path draft = path.resolveSibling(path.getFileName() + ".new");
    try (FileChannel file =
        FileChannel.open(draft, CREATE, WRITE, TRUNCATE_EXISTING, NOFOLLOW_LINKS)) {
      while (out.hasRemaining()) {
        file.write(out);
      }
      file.force(false);
    }
    Files.move(draft, path, StandardCopyOption.ATOMIC_MOVE);
  }

  private static int crc(ByteBuffer bytes, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes.slice(0, length));
    return (int) crc.getValue();
  }
}
