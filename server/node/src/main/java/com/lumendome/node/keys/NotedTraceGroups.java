package com.lumendome.node.keys;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.media.BadInputException;
import com.lumendome.node.config.ClusterFile;
import com.lumendome.node.files.AtomicFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * Remembers, with the keys, the trace groups from which every later group must learn the deletes.
 * Otherwise only the stores would know them, and a cluster file that names new stores alone would
 * begin a cluster that has forgotten every trace and every delete.
 */
public final class NotedTraceGroups {
  private NotedTraceGroups() {}

  /** Why the cluster file's stores must not begin from nothing, if they must not. */
  public static Optional<String> problem(ClusterFile cluster) throws IOException {
    List<List<String>> noted = read(cluster);
    return noted.isEmpty() || cluster.traceIds().stream().anyMatch(it -> isAmong(it, noted))
        ? Optional.empty()
        : Optional.of(
            ("the cluster file lacks the trace group %s, which %s names. Add a new group before"
                    + " you remove the last old one. If that one never ran, or is gone for"
                    + " good, run 'lumen traces forget CLUSTER.yaml --group %1$s', copy the keys, and"
                    + " restart the stores")
                .formatted(String.join(",", noted.getFirst()), file(cluster)));
  }

  /** Gives up a group, and says whether it was noted. The file's groups follow the last one. */
  public static boolean forget(ClusterFile cluster, List<String> group) throws IOException {
    List<List<String>> noted = read(cluster);
    List<List<String>> rest = noted.stream().filter(it -> !it.containsAll(group)).toList();
    if (group.size() != ClusterFile.GROUP_SIZE || rest.equals(noted)) {
      return false;
    }
    write(cluster, rest.isEmpty() ? cluster.traceIds() : rest);
    return true;
  }

  /**
   * Before new nodes get certificates. It follows a group whose members are replaced one at a time.
   * A keys folder of an earlier version gains the groups here.
   */
  public static void checkBeforeIssuing(ClusterFile cluster) throws IOException {
    Optional<String> problem = problem(cluster);
    if (problem.isPresent()) {
      throw new BadInputException(problem.get());
    }
    List<List<String>> noted = read(cluster);
    List<List<String>> known = noted.isEmpty() ? withKeys(cluster) : noted;
    List<List<String>> next = cluster.traceIds().stream().filter(it -> isAmong(it, known)).toList();
    if (next.isEmpty() && hasKeys(cluster, cluster.registrarIds().getFirst().getFirst())) {
      throw new BadInputException(
          "no trace group of the cluster file has keys in %s. Add a new group before you remove the last old one"
              .formatted(cluster.settings().keys()));
    }
    if (next.isEmpty() || !next.equals(noted)) {
      write(cluster, next.isEmpty() ? cluster.traceIds() : next);
    }
  }

  private static List<List<String>> withKeys(ClusterFile cluster) {
    return cluster.traceIds().stream()
        .map(group -> group.stream().filter(id -> hasKeys(cluster, id)).toList())
        .toList();
  }

  public static boolean hasKeys(ClusterFile cluster, String id) {
    return Files.exists(new Keys(cluster.settings().keys()).identityFile(id));
  }

  /** A group stays the same while it keeps two of its stores. */
  private static boolean isAmong(List<String> group, List<List<String>> groups) {
    return groups.stream().anyMatch(other -> other.stream().filter(group::contains).count() >= 2);
  }

  private static List<List<String>> read(ClusterFile cluster) throws IOException {
    return Files.notExists(file(cluster))
        ? List.of()
        : Files.readAllLines(file(cluster)).stream()
            .filter(line -> !line.isBlank())
            .map(line -> List.of(line.strip().split(",")))
            .toList();
  }

  private static void write(ClusterFile cluster, List<List<String>> groups) throws IOException {
    String text =
        groups.stream().map(group -> String.join(",", group) + "\n").collect(Collectors.joining());
    AtomicFiles.write(file(cluster), text.getBytes(UTF_8));
  }

  private static Path file(ClusterFile cluster) {
    return cluster.settings().keys().resolve(Keys.TRACE_GROUPS);
  }
}
