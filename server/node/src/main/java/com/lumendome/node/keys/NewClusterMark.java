package com.lumendome.node.keys;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.node.files.AtomicFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file that is made with a cluster's first keys, and says that no control log has run on them.
 * The first node that sees a commit deletes it, and so does an export for another machine. No
 * export has it, and it is void in a copy of the folder, since a machine that is set up again gets
 * its keys that way.
 */
public final class NewClusterMark {
  private static final Logger LOG = LoggerFactory.getLogger(NewClusterMark.class);

  private NewClusterMark() {}

  static void make(Path keys) throws IOException {
    AtomicFiles.writePrivate(
        fileIn(keys), identityOf(AtomicFiles.createFolders(keys)).getBytes(UTF_8));
  }

  /** One that could not have been deleted proves nothing. */
  public static boolean isIn(Path keys) {
    try {
      return Files.isWritable(keys) && Files.readString(fileIn(keys)).equals(identityOf(keys));
    } catch (IOException absent) {
      return false;
    }
  }

  public static void remove(Path keys) {
    try {
      if (isIn(keys)) {
        AtomicFiles.delete(fileIn(keys));
      }
    } catch (IOException e) {
      LOG.warn("cannot delete {}: {}", fileIn(keys), e.toString());
    }
  }

  /** Release 0.6.0 wrote no word before it, and kept its mark at an export. So that is void. */
  private static String identityOf(Path keys) throws IOException {
    return "unexported "
        + Files.getAttribute(keys, "unix:ino")
        + " "
        + Files.getAttribute(keys, "creationTime");
  }

  private static Path fileIn(Path keys) {
    return keys.resolve("new-cluster");
  }
}
