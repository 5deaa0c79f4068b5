package com.lumendome.cli.common;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Excerpt;
import com.lumendome.node.Causes;
import com.lumendome.node.config.ClusterFile;
import com.lumendome.node.config.LastGoodCopy;
import com.lumendome.node.map.KnownMap;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BiFunction;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The first argument of every command that works on a cluster. */
public final class ClusterArgument {
  @Parameters(index = "0", paramLabel = "CLUSTER.yaml", description = "The cluster file.")
  private Path path;

  @Spec(Spec.Target.MIXEE)
  private CommandSpec spec;

  private boolean mistaken;
  private boolean alone;
  private final Set<String> said = new HashSet<>();

  public Path path() {
    return path;
  }

  /** With the cluster's map, if a node answers with a later one than the file's. */
  public ClusterFile read() {
    return learn(readAlone(), KnownMap::newest).cluster();
  }

  /** Call it after a read, in a command whose answer would mislead if the file were old. */
  public void sayIfAlone() {
    if (alone) {
      say(
          "going by the file, since no node answers. If the cluster has a later map, run 'lumen map pull' and repeat this");
    }
  }

  /** For a command that speaks of every node. It must fail if the result has a doubt. */
  public KnownMap readCommitted() {
    return learn(mistaken ? readAloneOrLastGood() : readAlone(), KnownMap::committed);
  }

  /** For commands that need no node. */
  public ClusterFile readAlone() {
    return new LastGoodCopy(path).readAndKeep();
  }

  /** For commands that cannot wait for a typo to be mended. They say so. */
  public ClusterFile readOrLastGood() {
    return learn(readAloneOrLastGood(), KnownMap::newest).cluster();
  }

  private KnownMap learn(ClusterFile own, BiFunction<ClusterFile, Path, KnownMap> way) {
    KnownMap map = way.apply(own, path);
    alone = !map.heard() && map.doubt().isPresent();
    if (map.cluster().mapVersion() > own.mapVersion()) {
      say(
          "going by the cluster's map %d, since the file has map %d; see 'lumen map pull'"
              .formatted(map.cluster().mapVersion(), own.mapVersion()));
    }
    return map;
  }

  private void say(String note) {
    if (said.add(note)) {
      spec.commandLine().getErr().println("lumen: " + note);
    }
  }

  private ClusterFile readAloneOrLastGood() {
    try {
      return readAlone();
    } catch (BadInputException mistake) {
      LastGoodCopy copy = new LastGoodCopy(path);
      ClusterFile lastGood = copy.read().orElseThrow(() -> mistake);
      say(Excerpt.of(Causes.describe(mistake)));
      say("going by " + copy.path() + " instead");
      mistaken = true;
      return lastGood;
    }
  }

  public boolean hasMistake() {
    return mistaken;
  }
}
