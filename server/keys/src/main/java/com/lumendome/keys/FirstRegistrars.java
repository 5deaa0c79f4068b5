package com.lumendome.keys;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.config.ClusterFile;
import com.lumendome.host.files.AtomicFiles;
import com.lumendome.media.BadInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Remembers the ids of the first group of registrars, which decides the seat map in service. Sites
 * with different first groups would both seat a viewer, and no registrar could tell, so the ids are
 * kept with the keys: no new node can start without those.
 */
public final class FirstRegistrars {
  private static final Logger LOG = LoggerFactory.getLogger(FirstRegistrars.class);

  private FirstRegistrars() {}

  /** Makes the cluster file's first group the one in force. The former one must have stopped. */
  public static void adopt(ClusterFile cluster) throws IOException {
    if (Files.exists(inKeys(cluster)) && !read(inKeys(cluster)).equals(idsIn(cluster))) {
      byte[] name = (UUID.randomUUID() + "\n").getBytes(UTF_8);
      AtomicFiles.writePrivate(keptChangeFile(cluster), name);
      AtomicFiles.write(changeFile(cluster), name);
    }
    write(inKeys(cluster), cluster);
  }

  /** For a folder whose public part is new. Registrars trust their logs only under this name. */
  static void recallChange(ClusterFile cluster) throws IOException {
    if (Files.notExists(changeFile(cluster)) && Files.exists(keptChangeFile(cluster))) {
      AtomicFiles.write(changeFile(cluster), Files.readAllBytes(keptChangeFile(cluster)));
    }
  }

  /** Names the latest change of the group, if the keys tell of one. */
  public static Optional<String> lastChange(ClusterFile cluster) {
    Path file = changeFile(cluster);
    return Files.exists(file) ? Optional.of(Keys.read(file, String::strip)) : Optional.empty();
  }

  /** Throws {@link BadInputException} if the keys name another first group. */
  public static void check(ClusterFile cluster) throws IOException {
    if (Files.exists(inKeys(cluster))) {
      compare(inKeys(cluster), cluster);
    }
  }

  /** Before new nodes get certificates. A keys folder of version 0.2.0 gains the ids here. */
  static void checkBeforeIssuing(ClusterFile cluster) throws IOException {
    Keys keys = new Keys(cluster.settings().keys());
    if (Files.exists(inKeys(cluster))) {
      compare(inKeys(cluster), cluster);
    } else if (idsIn(cluster).stream().allMatch(id -> Files.exists(keys.identityFile(id)))) {
      adopt(cluster);
    } else {
      throw changed(cluster, "registrars that already have keys in " + keys.folder());
    }
  }

  /**
   * Refuses a site whose cluster file has another first group. The site keeps a copy of the ids,
   * which stands in while its keys folder lacks them.
   */
  public static void checkAtSite(ClusterFile cluster, String site) throws IOException {
    Path copy = cluster.dataFolder(site).resolve("first-registrars");
    Path known = Files.exists(inKeys(cluster)) ? inKeys(cluster) : copy;
    if (Files.exists(known)) {
      compare(known, cluster);
    }
    try {
      write(copy, cluster);
    } catch (IOException e) {
      LOG.warn("cannot note the first registrars: {}", e.getMessage());
    }
  }

  private static void compare(Path file, ClusterFile cluster) throws IOException {
    Set<String> known = read(file);
    if (!known.equals(idsIn(cluster))) {
      throw changed(cluster, String.join(", ", known) + ", as " + file + " says");
    }
  }

  private static Set<String> read(Path file) throws IOException {
    Set<String> ids = new TreeSet<>(Files.readString(file).lines().map(String::strip).toList());
    ids.remove("");
    return ids;
  }

  private static Path changeFile(ClusterFile cluster) {
    return cluster.settings().keys().resolve(Keys.FIRST_REGISTRARS_CHANGE);
  }

  private static Path keptChangeFile(ClusterFile cluster) {
    return cluster.settings().keys().resolve(Keys.KEPT_REGISTRARS_CHANGE);
  }

  private static BadInputException changed(ClusterFile cluster, String expected) {
    return new BadInputException(
        ("the first registrar group is now %s, but must stay %s, or a viewer could be seated at two"
                + " sites. Add a new group at the end of registrar_groups. To replace the first"
                + " one, stop all its registrars, run 'lumen keys first-registrars', and copy the"
                + " keys to every site")
            .formatted(String.join(", ", idsIn(cluster)), expected));
  }

  private static void write(Path file, ClusterFile cluster) throws IOException {
    AtomicFiles.write(file, (String.join("\n", idsIn(cluster)) + "\n").getBytes(UTF_8));
  }

  private static Set<String> idsIn(ClusterFile cluster) {
    return new TreeSet<>(cluster.registrarIds().getFirst());
  }

  private static Path inKeys(ClusterFile cluster) {
    return cluster.settings().keys().resolve(Keys.FIRST_REGISTRARS);
  }
}
