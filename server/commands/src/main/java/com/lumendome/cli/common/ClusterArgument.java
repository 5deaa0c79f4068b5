package com.lumendome.cli.common;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Excerpt;
import com.lumendome.node.Causes;
import com.lumendome.node.config.ClusterFile;
import com.lumendome.node.config.LastGoodCopy;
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

  public ClusterFile read() {
    return new LastGoodCopy(path).readAndKeep();
  }

  /** For commands that cannot wait for a typo to be mended. They say so on {@code err}. */
  public ClusterFile readOrLastGood(PrintWriter err) {
    try {
      return read();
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
