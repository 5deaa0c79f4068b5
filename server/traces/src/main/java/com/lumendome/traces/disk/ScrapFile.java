package com.lumendome.traces.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import com.lumendome.media.Digest;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One sector that is overwritten in place, and so needs no free space.
 *
 * <pre>
 * length u8 | SHA-256 of the bytes | bytes | zeros
 * </pre>
 */
final class ScrapFile {
  private static final int SECTOR_BYTES = 512;
  private static final int HEAD_BYTES = 1 + Digest.BYTES;
  private static final Logger LOG = LoggerFactory.getLogger(ScrapFile.class);

  private final Path file;

  /** Takes its room now. */
  ScrapFile(Path folder) {
    file = folder.resolve("scrap");
    if (read() == null) {
      write(new byte[0]);
    }
  }

  /** Takes up to 255 bytes. */
  void write(byte[] bytes) {
    ByteBuffer sector = ByteBuffer.allocate(SECTOR_BYTES).put((byte) bytes.length);
    try {
      Files.write(file, Digest.of(bytes).write(sector).put(bytes).array(), CREATE, WRITE, DSYNC);
    } catch (IOException e) {
      LOG.debug("{} cannot be written", file, e);
    }
  }

  /** Null if it is empty or damaged. */
  byte @Nullable [] read() {
    try {
      byte[] sector = Arrays.copyOf(Files.readAllBytes(file), SECTOR_BYTES);
      byte[] bytes =
          Arrays.copyOfRange(sector, HEAD_BYTES, HEAD_BYTES + Byte.toUnsignedInt(sector[0]));
      boolean whole = Digest.read(ByteBuffer.wrap(sector).position(1)).equals(Digest.of(bytes));
      return whole && bytes.length > 0 ? bytes : null;
    } catch (IOException none) {
      return null;
    }
  }
}
