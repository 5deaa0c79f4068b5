package com.lumendome.cli.common;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Excerpt;
import com.lumendome.node.Causes;
import com.lumendome.node.config.ClusterFile;
import com.lumendome.node.config.LastGoodCopy;
import com.lumendome.node.map.MapClient;
import java.io.PrintWriter;
import java.nio.file.Path;
import picocli.CommandLine.Parameters;

/** The first argument of every command that works on a cluster. */
public final class ClusterArgument {
  @Parameters(index = "0", paramLabel = "CLUSTER.yaml", description = "The cluster file.")
  private Path path;

  private boolean mistaken;

  public Path path() {
    return path;
  }

  /** With the cluster's map, if a node answers with a later one than the file's. */
  public ClusterFile read() {
    return MapClient.current(readAlone(), path);
  }

  /** For commands that need no node. */
  public ClusterFile readAlone() {
    return new LastGoodCopy(path).readAndKeep();
  }

  /** For commands that cannot wait for a typo to be mended. They say so on {@code err}. */
  public ClusterFile readOrLastGood(PrintWriter err) {
    ClusterFile own = readAloneOrLastGood(err);
    ClusterFile current = MapClient.current(own, path);
    if (current.mapVersion() > own.mapVersion()) {
      err.printf(
          "lumen: going by the cluster's map %d, since the file has map %d; see 'lumen map pull'%n",
          current.mapVersion(), own.mapVersion());
    }
    return current;
  }

  private ClusterFile readAloneOrLastGood(PrintWriter err) {
    try {
      return readAlone();
    } catch (BadInputException mistake) {
      LastGoodCopy copy = new LastGoodCopy(path);
      ClusterFile lastGood = copy.read().orElseThrow(() -> mistake);
      err.println("lumen: " + Excerpt.of(Causes.describe(mistake)));
      err.println("lumen: going by " + copy.path() + " instead");
      mistaken = true;
      return lastGood;
    }
  }

  public boolean hasMistake() {
    return mistaken;
  }
}
