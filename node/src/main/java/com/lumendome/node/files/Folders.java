package com.lumendome.node.files;

import com.lumendome.media.BadInputException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.commons.io.file.PathUtils;

/** Makes and removes whole folders. */
public final class Folders {
  private Folders() {}

  /** Makes the folder, unless it is there and empty. Anything else at that path is refused. */
  public static Path createEmpty(Path folder) throws IOException {
    if (Files.exists(folder) && !Files.isDirectory(folder)) {
      throw new BadInputException(folder + " is not a folder");
    }
    if (!PathUtils.isEmptyDirectory(Files.createDirectories(folder))) {
      throw new BadInputException(folder + " is not empty; choose a new folder");
    }
    return folder;
  }

  /** Deletes a folder or a file, if it is there. Links are deleted, not followed. */
  public static void delete(Path path) {
    try {
      PathUtils.delete(path);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
