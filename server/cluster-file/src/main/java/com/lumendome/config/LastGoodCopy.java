package com.lumendome.config;

import com.lumendome.host.files.AtomicFiles;
import com.lumendome.media.BadInputException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A hidden copy beside a cluster file, of the last text that could be read. Running nodes ignore a
 * bad edit, and with this the commands that reach them can too.
 */
public record LastGoodCopy(Path file) {
  private static final Logger LOG = LoggerFactory.getLogger(LastGoodCopy.class);

  /** Reads the file itself, and brings the copy up to date if this user may. */
  public ClusterFile readAndKeep() {
    Optional<ByteBuffer> before = bytes(file);
    ClusterFile cluster = ClusterFile.read(file);
    if (before.isPresent() && before.equals(bytes(file)) && !before.equals(bytes(path()))) {
      try {
        AtomicFiles.write(path(), before.get().array());
      } catch (IOException e) {
        LOG.debug("{} cannot be written", path(), e);
      }
    }
    return cluster;
  }

  /** Empty too if the file is gone, which is no typo. */
  public Optional<ClusterFile> read() {
    try {
      return Files.exists(file) ? Optional.of(ClusterFile.read(path())) : Optional.empty();
    } catch (BadInputException none) {
      return Optional.empty();
    }
  }

  /** In the same folder, since the paths in it are relative to that. */
  public Path path() {
    return file.resolveSibling("." + file.getFileName() + ".last-good");
  }

  /** A pipe can be read only once. */
  private static Optional<ByteBuffer> bytes(Path path) {
    try {
      return Files.isRegularFile(path) && Files.size(path) <= YamlValue.MAX_BYTES
          ? Optional.of(ByteBuffer.wrap(Files.readAllBytes(path)))
          : Optional.empty();
    } catch (IOException unreadable) {
      return Optional.empty();
    }
  }
}
