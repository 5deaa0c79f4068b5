package com.lumendome.origin.storage;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.lumendome.media.BadInputException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;

/**
 * Holds off other processes that upload the same title from one folder. They may be making the same
 * show, whose files the first to finish deletes.
 */
public final class UploadLock {
  private UploadLock() {}

  /** Waits for its turn. */
  public static Closeable take(Path folder, String title, Consumer<String> notes)
      throws IOException {
    FileChannel file = open(folder);
    try {
      // A byte for each title lets other shows go on, and leaves one file behind.
      long position = Integer.toUnsignedLong(title.hashCode());
      if (file.tryLock(position, 1, false) == null) {
        notes.accept("waiting for another publish of this title in " + folder);
        file.lock(position, 1, false);
      }
      return file;
    } catch (IOException | RuntimeException e) {
      file.close();
      throw e;
    }
  }

  private static FileChannel open(Path folder) {
    try {
      return FileChannel.open(Files.createDirectories(folder).resolve(".titles"), CREATE, WRITE);
    } catch (IOException e) {
      throw new BadInputException(
          "this user may not write to " + folder + ", or it is no folder", e);
    }
  }
}
