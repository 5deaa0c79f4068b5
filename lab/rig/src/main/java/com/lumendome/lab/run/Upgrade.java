package com.lumendome.lab.run;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.config.ClusterFile;
import com.lumendome.host.files.Folders;
import com.lumendome.lab.scenario.Fault;
import com.lumendome.lab.scenario.Scenario;
import com.lumendome.media.BadInputException;
import com.lumendome.node.NodeLauncher;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** A run whose nodes begin on an earlier build, and come back on this one when they restart. */
final class Upgrade {
  private static final String MAIN_CLASS_FILE = "com/lumendome/cli/Lumen.class";
  private static final String LIBRARY_PATH = "-Djava.library.path=";

  private final Path jar;
  private final Scenario scenario;
  private volatile String ending = "The upgrade was not finished.";

  /** Refuses a jar that is not the product's, and a scenario that would upgrade nothing. */
  Upgrade(Path jar, Scenario scenario) {
    this.jar = jar.toAbsolutePath();
    this.scenario = scenario;
    try (URLClassLoader classes = new URLClassLoader(new URL[] {jar.toUri().toURL()}, null)) {
      if (classes.findResource(MAIN_CLASS_FILE) == null) {
        throw new IOException("it has no " + MAIN_CLASS_FILE);
      }
    } catch (IOException e) {
      throw new BadInputException(
          "--upgrade-from takes an earlier build's lumen.jar, and " + jar + " is none: " + e, e);
    }
    if (scenario.faults().stream().noneMatch(Fault.Restart.class::isInstance)) {
      throw new BadInputException(
          "--upgrade-from needs a scenario that restarts nodes, such as scenarios/faults/rolling-upgrade.yaml");
    }
  }

  /** A cluster that is upgraded has the keys that the earlier build made. */
  void remakeKeys(ClusterFile cluster, Path clusterFile) throws IOException {
    Folders.delete(cluster.settings().keys());
    List<String> issue =
        NodeLauncher.java(List.of(), List.of("keys", "issue", clusterFile.toString()));
    try {
      run(earlier(issue));
    } catch (IOException e) {
      throw new IOException(
          "the earlier build cannot use this run's cluster file: " + e.getMessage(), e);
    }
  }

  /** The same command on the earlier build, whose native libraries lie beside its jar. */
  List<String> earlier(List<String> command) {
    List<String> changed = new ArrayList<>(command);
    changed.set(changed.indexOf("-cp") + 1, jar.toString());
    String natives =
        "%1$s:%1$s/META-INF/native:%1$s/com/amazon/corretto/crypto/provider"
            .formatted(jar.resolveSibling("native"));
    changed.replaceAll(it -> it.startsWith(LIBRARY_PATH) ? LIBRARY_PATH + natives : it);
    return changed;
  }

  /** Ends the upgrade as an operator does, once the last node is back, while the viewers play. */
  Thread finishWhenDue(Rig rig) {
    return Thread.ofVirtual()
        .start(
            () -> {
              try {
                while (!left(rig).isEmpty()) {
                  Thread.sleep(Duration.ofSeconds(1));
                }
                String file = rig.folder().clusterFile().toString();
                ending = run(NodeLauncher.java(List.of(), List.of("upgrade", "finish", file)));
              } catch (IOException e) {
                ending = "It could not be finished: " + e.getMessage();
              } catch (InterruptedException runIsOver) {
                // The summary names the nodes that are left.
              }
            });
  }

  private static String run(List<String> command) throws IOException {
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8).strip();
    if (process.onExit().join().exitValue() != 0) {
      throw new IOException(output);
    }
    return output;
  }

  private List<String> left(Rig rig) {
    return scenario.nodes().stream()
        .filter(id -> rig.node(id).starts() < 2 || !rig.operator().isReady(id))
        .toList();
  }

  String summary(Rig rig) {
    List<String> left = left(rig);
    return "%d of %d nodes were upgraded from %s and are ready%s. %s%n"
        .formatted(
            scenario.nodes().size() - left.size(),
            scenario.nodes().size(),
            jar,
            left.isEmpty() ? "" : "; not " + String.join(", ", left),
            ending);
  }
}
