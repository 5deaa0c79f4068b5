package com.lumendome.host.files;

import com.lumendome.media.BadInputException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import java.util.stream.Stream;

/** Makes and removes whole folders. */
public final class Folders {
  /** What a look at a shared folder leaves in it. */
  private static final Set<String> OF_FILE_BROWSERS =
      Set.of(".DS_Store", "._.DS_Store", "desktop.ini", "Thumbs.db");

  private Folders() {}

  /** Makes the folder, unless it is there and empty. Anything else at that path is refused. */
  public static Path createEmpty(Path folder) throws IOException {
    if (Files.exists(folder) && !Files.isDirectory(folder)) {
      throw new BadInputException(folder + " is not a folder");
    }
    try (Stream<Path> files = Files.list(Files.createDirectories(folder))) {
      if (!files.allMatch(file -> OF_FILE_BROWSERS.contains(String.valueOf(file.getFileName())))) {
        throw new BadInputException(folder + " is not empty; choose a new folder");
      }
    }
    return folder;
  }

  /** Closes a folder to other users. One that is open to all and cannot be closed is refused. */
  public static Path makePrivate(Path folder) throws IOException {
    try {
      Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwx------"));
    } catch (FileSystemException notOurs) {
      if (Files.getPosixFilePermissions(folder).contains(PosixFilePermission.OTHERS_EXECUTE)) {
        throw new BadInputException(
            folder + " is open to every user, and this one cannot close it; use 'chmod o-rwx'",
            notOurs);
      }
    }
    return folder;
  }

  /**
   * Deletes a folder or a file, if it is there. Links are deleted, not followed. Others may be
   * deleting it too.
   */
  public static void delete(Path path) {
    try {
      if (Files.readAttributes(path, BasicFileAttributes.class, LinkOption.NOFOLLOW_LINKS)
          .isDirectory()) {
        try (Stream<Path> entries = Files.list(path)) {
          entries.forEach(Folders::delete);
        }
      }
      Files.delete(path);
    } catch (NoSuchFileException gone) {
      // Which is what was wanted.
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Differs once a file has changed, also if it or its folder was swapped by a link. */
  public static Object stamp(Path path) {
    try {
      return Files.readAttributes(path, "unix:ctime,size,ino,dev");
    } catch (IOException absent) {
      return "absent";
    }
  }

  /**
   * For a file that nobody changes. Another disk, or one without hard links, gets a synced copy.
   */
  public static void linkOrCopy(Path file, Path to) throws IOException {
    try {
      Files.createLink(to, file.toRealPath());
    } catch (FileSystemException noLinks) {
      AtomicFiles.sync(Files.copy(file, to));
    }
  }
}
