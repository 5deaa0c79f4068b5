package com.lumendome.bench.load;

import com.lumendome.config.ClusterFile;
import com.lumendome.node.NodeLauncher;
import java.nio.file.Path;
import java.util.List;

/** The product's jar, from which a benchmark starts real nodes. */
public final class ProductJar {
  private ProductJar() {}

  public static Path path() {
    return Path.of(System.getProperty("lumen.jar", "target/lumen.jar"));
  }

  /** The command line that starts a node. */
  public static List<String> nodeCommand(ClusterFile cluster, Path clusterFile, String id) {
    return NodeLauncher.command(cluster, clusterFile, id, path().toString());
  }
}
