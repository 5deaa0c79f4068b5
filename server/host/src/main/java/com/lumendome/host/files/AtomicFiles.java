package com.lumendome.host.files;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;

/** Replaces small files so that a reader, or a power cut, finds the old content or the new. */
public final class AtomicFiles {
  private static final int ROOT = 0;

  private AtomicFiles() {}

  public static void write(Path file, byte[] bytes) throws IOException {
    replace(file, bytes, "rw-r--r--");
  }

  /** The file is never readable by anyone but its owner. */
  public static void writePrivate(Path file, byte[] bytes) throws IOException {
    replace(file, bytes, "rw-------");
  }

  /** For a file that exists, which keeps its mode and its group. */
  public static void rewrite(Path file, byte[] bytes) throws IOException {
    PosixFileAttributes before = Files.readAttributes(file, PosixFileAttributes.class);
    replace(file, bytes, PosixFilePermissions.toString(before.permissions()));
    Files.setPosixFilePermissions(file, before.permissions());
    Files.setAttribute(file, "posix:group", before.group());
  }

  /** Deletes a file, if it is there, so that no power cut brings it back. */
  public static void delete(Path file) throws IOException {
    Files.deleteIfExists(file);
    if (Files.isDirectory(folderOf(file))) {
      sync(folderOf(file));
    }
  }

  /** Makes a folder and those above it, and waits until their entries are on disk. */
  public static Path createFolders(Path folder) throws IOException {
    if (!Files.isDirectory(folder)) {
      Path above = folderOf(folder);
      createFolders(above);
      Files.createDirectories(folder);
      sync(above);
    }
    return folder;
  }

  /** Waits until a file's content, or a folder's entries, are on disk. */
  public static void sync(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  public static Path folderOf(Path file) {
    return file.toAbsolutePath().resolveSibling(".").normalize();
  }

  private static void replace(Path file, byte[] bytes, String mode) throws IOException {
    try {
      // Whoever reads the file may know it by the link's target.
      replaceByDraft(Files.isRegularFile(file) ? file.toRealPath() : file, bytes, mode);
    } catch (AccessDeniedException | FileAlreadyExistsException e) {
      // Their own messages give the path and no cause.
      throw new IOException(
          "cannot write "
              + file
              + ": "
              + folderOf(file)
              + " is not a folder that this user may write to",
          e);
    }
  }

  /** A key that root replaces must stay readable by the service whose it was. */
  private static void keepOwner(Path file, Path draft) throws IOException {
    if (Files.exists(file) && Files.getAttribute(draft, "unix:uid").equals(ROOT)) {
      Files.setOwner(draft, Files.getOwner(file));
    }
  }

  private static void replaceByDraft(Path file, byte[] bytes, String mode) throws IOException {
    Path folder = createFolders(folderOf(file));
    Path draft =
        Files.createTempFile(
            folder,
            ".",
            ".draft",
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(mode)));
    try {
      keepOwner(file, draft);
      sync(Files.write(draft, bytes));
      Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
      sync(folder);
    } finally {
      Files.deleteIfExists(draft);
    }
  }
}
