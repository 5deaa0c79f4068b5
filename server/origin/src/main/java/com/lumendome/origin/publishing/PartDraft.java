package com.lumendome.origin.publishing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.lumendome.host.files.AtomicFiles;
import com.lumendome.host.files.Folders;
import com.lumendome.origin.storage.FolderStorage;
import com.lumendome.origin.storage.ShowFolder;
import com.lumendome.origin.storage.StoredCopy;
import com.lumendome.origin.storage.UnfinishedShow;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.regex.Pattern;
import org.apache.commons.io.IOUtils;

/**
 * The hidden folder in which one run encodes a part of a film. The run holds a lock in it, so that
 * the next can tell that it has died, and go on with its work.
 */
public final class PartDraft implements Closeable {
  private static final String LOCK = ".lock";
  private static final Pattern NAME =
      Pattern.compile("\\.[0-9a-f]{16}-[0-9]+-of-[0-9]+-[0-9a-f-]{36}");

  private final Path path;
  private final FileChannel lock;

  private PartDraft(Path path, FileChannel lock) {
    this.path = path;
    this.lock = lock;
  }

  /** Where parts are unless the operator says otherwise. */
  public static Path usualFolder(Path clusterFile) {
    return clusterFile.resolveSibling("parts");
  }

  /** For the part that belongs in this place, with what a run that has died made of it. */
  public static PartDraft open(Path place, String title) throws IOException {
    String prefix = "." + place.getFileName() + "-";
    Path path = place.resolveSibling(prefix + UUID.randomUUID());
    Optional<FileChannel> taken = takeOver(prefix, path);
    AtomicFiles.createFolders(path);
    FileChannel lock = taken.or(() -> tryLock(path)).orElse(null);
    // Where the folder has no locks, nothing is taken over.
    PartDraft draft = new PartDraft(path, lock == null ? openLock(path) : lock);
    AtomicFiles.write(path.resolve(UnfinishedShow.TITLE_FILE), title.getBytes(UTF_8));
    return draft;
  }

  public ShowFolder folder() {
    return new ShowFolder(path);
  }

  /** What it has encoded stays for the next run, unless it was moved into place. */
  @Override
  public void close() throws IOException {
    lock.close();
    if (new FolderStorage(path).names("").stream().noneMatch(name -> name.matches("[0-9]+"))) {
      Folders.delete(path);
    }
  }

  /** Those in a folder of parts, with their titles. Version 0.6.0 noted none. */
  static Map<Path, String> titles(Path parts) throws IOException {
    Map<Path, String> titles = new TreeMap<>();
    FolderStorage storage = new FolderStorage(parts);
    for (String name : Files.isDirectory(parts) ? storage.names("") : List.<String>of()) {
      if (isOne(parts.resolve(name))) {
        titles.put(parts.resolve(name), new StoredCopy(storage, name).workingTitle());
      }
    }
    titles.values().removeIf(String::isEmpty);
    return titles;
  }

  static boolean isOne(Path folder) {
    return NAME.matcher(String.valueOf(folder.getFileName())).matches();
  }

  static void discard(Path draft) throws IOException {
    try (FileChannel _ =
        tryLock(draft)
            .orElseThrow(() -> new IOException("a publish is at work there; stop it, or wait"))) {
      Folders.delete(draft);
    }
  }

  /** The new name fails a run on a machine that does not see this one's locks. */
  private static Optional<FileChannel> takeOver(String prefix, Path path) throws IOException {
    for (Path other : titles(AtomicFiles.folderOf(path)).keySet()) {
      Optional<FileChannel> lock =
          String.valueOf(other.getFileName()).startsWith(prefix)
              ? tryLock(other)
              : Optional.empty();
      if (lock.isPresent()) {
        Files.move(other, path, StandardCopyOption.ATOMIC_MOVE);
        return lock;
      }
    }
    return Optional.empty();
  }

  private static Optional<FileChannel> tryLock(Path draft) {
    FileChannel file = null;
    try {
      file = openLock(draft);
      if (file.tryLock() != null) {
        return Optional.of(file);
      }
    } catch (IOException | OverlappingFileLockException goneOrInUse) {
      // It is not this run's to take.
    }
    IOUtils.closeQuietly(file);
    return Optional.empty();
  }

  private static FileChannel openLock(Path draft) throws IOException {
    return FileChannel.open(draft.resolve(LOCK), CREATE, WRITE);
  }
}
