package com.lumendome.cli.common;

import com.lumendome.config.ClusterFile;
import com.lumendome.config.LastGoodCopy;
import com.lumendome.config.MapBasis;
import com.lumendome.host.Causes;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Excerpt;
import com.lumendome.state.map.KnownMap;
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
  private boolean differs;
  private boolean editCounts;
  private MapBasis.Age age = MapBasis.Age.UNKNOWN;
  private final Set<String> said = new HashSet<>();

  public Path path() {
    return path;
  }

  /** With the cluster's map, if a node answers. */
  public ClusterFile read() {
    return learn(readAlone(), KnownMap::newest).cluster();
  }

  /**
   * For commands that prepare an edit of the map: the nodes of the file and of the cluster. Where
   * both have a node, the file counts, unless it is known to be old.
   */
  public ClusterFile readWithEdit() {
    editCounts = true;
    ClusterFile own = readAlone();
    ClusterFile running = learn(own, KnownMap::newest).cluster();
    return age == MapBasis.Age.OUTDATED ? running.withNodesOf(own) : own.withNodesOf(running);
  }

  /** After a read: whether the file's map is an edit of the cluster's, and not just an old one. */
  public boolean hasUnappliedEdit() {
    return differs && age == MapBasis.Age.CURRENT;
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
    differs = !map.cluster().mapDigest().equals(own.mapDigest());
    new MapBasis(path).noteIfItFounded(map.edition());
    age = differs ? new MapBasis(path).ageOf(own, map.edition()) : MapBasis.Age.CURRENT;
    if (differs && !editCounts) {
      say(
          "going by the cluster's map %d, from which the file differs; see 'lumen map %s'"
              .formatted(map.cluster().mapVersion(), hasUnappliedEdit() ? "apply" : "pull"));
    }
    return map;
  }

  private void say(String note) {
    if (said.add(note)) {
      spec.commandLine().getErr().println("lumen: " + note);
    }
  }

  /** For a command that must not wait for any node before it commits. */
  public ClusterFile readAloneOrLastGood() {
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
