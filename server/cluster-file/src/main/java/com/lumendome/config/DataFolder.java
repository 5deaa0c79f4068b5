package com.lumendome.config;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.lumendome.host.files.AtomicFiles;
import com.lumendome.host.files.Boot;
import com.lumendome.media.BadInputException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The folder that one node owns. A locked file in it names the node, because two that shared it
 * would delete each other's files, or count one copy of a trace as two.
 */
public final class DataFolder implements AutoCloseable {
  static final String OWNER_FILE = ".owner";

  /** Tells a site's folder from a copy of it. Earlier releases read all of {@link #OWNER_FILE}. */
  private static final String PLACE_FILE = ".place";

  private static final int MAX_ID_BYTES = 64;
  private static final Logger LOG = LoggerFactory.getLogger(DataFolder.class);

  private final Path path;
  private final @Nullable FileChannel lock;
  private volatile Optional<String> formerOwner = Optional.empty();

  private DataFolder(Path path, @Nullable FileChannel lock) {
    this.path = path;
    this.lock = lock;
  }

  /**
   * Makes the folder if need be, and takes it. One that cannot be written to is returned unclaimed:
   * an edge does without its disk, and a store refuses to start.
   */
  public static DataFolder claim(ClusterFile cluster, String id) {
    Path folder = cluster.dataFolder(id);
    FileChannel file;
    try {
      folder = make(folder);
      file = FileChannel.open(folder.resolve(OWNER_FILE), CREATE, READ, WRITE);
    } catch (IOException e) {
      LOG.warn("cannot write to {}: {}", folder, e.toString());
      return new DataFolder(folder, null);
    }
    DataFolder claimed = new DataFolder(folder, file);
    try {
      claimed.take(file, cluster, id);
    } catch (IOException e) {
      LOG.warn("cannot write to {}: {}", folder, e.toString());
    } catch (RuntimeException e) {
      claimed.close();
      throw e;
    }
    return claimed;
  }

  /**
   * Throws {@link BadInputException} if the node would be refused its folder on this machine as
   * another's. A process that holds that folder must not call this, since closing the file would
   * give up its lock.
   */
  public static void checkOwner(ClusterFile cluster, String id) {
    Path folder = cluster.dataFolder(id);
    try (FileChannel file = FileChannel.open(folder.resolve(OWNER_FILE), READ)) {
      String owner = owner(file);
      if (isAnother(cluster, owner, id)) {
        throw taken(folder, owner, id);
      }
    } catch (IOException unclaimed) {
      LOG.debug("{} names no owner", folder, unclaimed);
    }
  }

  /**
   * The site that last ran in this very folder under another id. It is empty for a copy, whose
   * original may remain, and after a reboot, when a folder cannot be told from a copy of its disk.
   */
  public Optional<String> formerOwner() {
    return formerOwner;
  }

  /** Has no links in it, so a link that is swapped later cannot split the node's files in two. */
  public Path path() {
    return path;
  }

  @Override
  public void close() {
    try {
      if (lock != null) {
        lock.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Path make(Path folder) throws IOException {
    boolean isNew = !Files.exists(folder);
    if (isNew) {
      AtomicFiles.createFolders(AtomicFiles.folderOf(folder));
    }
    Files.createDirectories(
        folder, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    if (isNew) {
      AtomicFiles.sync(AtomicFiles.folderOf(folder));
    }
    return folder.toRealPath();
  }

  private void take(FileChannel file, ClusterFile cluster, String id) throws IOException {
    boolean free = tryLock(file);
    String owner = owner(file);
    if (!free && owner.equals(id)) {
      throw new IllegalStateException(id + " is already running, and holds " + path);
    }
    if (!free || isAnother(cluster, owner, id)) {
      throw taken(path, owner, id);
    }
    if (!owner.equals(id)) {
      file.truncate(0).write(US_ASCII.encode(id + "\n"), 0);
    }
    if (cluster.member(id).role() == Role.EDGE) {
      Path place = path.resolve(PLACE_FILE);
      if (!owner.equals(id)
          && Files.exists(place)
          && Arrays.equals(Files.readAllBytes(place), placeOf(owner))) {
        formerOwner = Optional.of(owner);
      }
      Files.write(place, placeOf(id));
    }
  }

  /** A folder keeps its device and inode when it is renamed, and a copy gets others. */
  private byte[] placeOf(String site) throws IOException {
    Object inode = Files.readAttributes(path, BasicFileAttributes.class).fileKey();
    return (site + " " + inode + " " + Boot.id()).getBytes(US_ASCII);
  }

  private static String owner(FileChannel file) throws IOException {
    ByteBuffer text = ByteBuffer.allocate(MAX_ID_BYTES);
    file.read(text, 0);
    return US_ASCII.decode(text.flip()).toString().strip();
  }

  /** A node that was given a new id keeps its folder. */
  private static boolean isAnother(ClusterFile cluster, String owner, String id) {
    return !owner.equals(id) && cluster.find(owner).isPresent();
  }

  private static BadInputException taken(Path folder, String owner, String id) {
    return new BadInputException(
        "%s is the folder of %s; give %s its own 'data', or delete %s if the folder was handed over"
            .formatted(folder, owner.isEmpty() ? "another node" : owner, id, OWNER_FILE));
  }

  /** False if any process, this one included, holds a lock on the file. */
  public static boolean tryLock(FileChannel file) throws IOException {
    try {
      return file.tryLock() != null;
    } catch (OverlappingFileLockException heldInThisProcess) {
      return false;
    }
  }
}
