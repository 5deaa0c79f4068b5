package com.lumendome.node;

import com.lumendome.node.config.ClusterFile;
import com.lumendome.node.config.Member;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The command lines that start this program again, as a node or a tool, with JVM options to suit. A
 * node started this way stops when its standard input closes, so it cannot outlive its launcher,
 * however that dies. Leave standard input as the pipe that {@link ProcessBuilder} makes.
 */
public final class NodeLauncher {
  private static final String MAIN_CLASS = "com.lumendome.cli.Lumen";
  private static final String TIED_PROPERTY = "lumen.tiedToLauncher";

  /** At or below both, an edge is one of many on a machine, and must be small more than fast. */
  public static final double SMALL_LINK_MBPS = 500;

  public static final int SMALL_CACHE_MB = 256;

  private static final List<String> COMMON =
      List.of(
          "--enable-native-access=ALL-UNNAMED",
          "--sun-misc-unsafe-memory-access=allow",
          "-XX:+ExitOnOutOfMemoryError",
          "-XX:-UsePerfData",
          "-Dio.netty.leakDetection.level=disabled");

  private static final List<String> SMALL =
      List.of(
          "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-Xms24m", "-XX:ActiveProcessorCount=2");

  /**
   * Short pauses, on huge pages: a tick is mostly cache and TLB misses. See journal/edge-jvm.md.
   */
  private static final List<String> LARGE =
      List.of(
          "-XX:+UseShenandoahGC",
          "-XX:ShenandoahGCMode=generational",
          // Two of its threads would otherwise wake every millisecond.
          "-XX:+UnlockExperimentalVMOptions",
          "-XX:ShenandoahControlIntervalMin=5",
          "-XX:+UseTransparentHugePages",
          "-XX:+AlwaysPreTouch",
          "-XX:TrimNativeHeapInterval=5000");

  /** An edge's heap beyond {@link #indexCacheMb}. */
  private static final int EDGE_HEAP_MB = 512;

  /** The most that an edge's sockets take outside the heap, where the rest of its cache is. */
  private static final int EDGE_BUFFERS_MB = 2_048;

  private NodeLauncher() {}

  /** {@code java ... ROLE CLUSTER.yaml ID}, in a list that the caller may add options to. */
  public static List<String> command(ClusterFile cluster, Path clusterFile, String id) {
    Member member = cluster.member(id);
    List<String> options = new ArrayList<>(jvmOptions(cluster, member));
    options.add("-D" + TIED_PROPERTY + "=true");
    return java(
        options, List.of(member.role().command(), clusterFile.toAbsolutePath().toString(), id));
  }

  /** The same, from other classes than this process's own. */
  public static List<String> command(
      ClusterFile cluster, Path clusterFile, String id, String classPath) {
    List<String> command = command(cluster, clusterFile, id);
    command.set(command.indexOf("-cp") + 1, classPath);
    return command;
  }

  /** The JVM options of {@link #command}, for a node that no launcher starts. */
  public static List<String> options(ClusterFile cluster, String id) {
    return Stream.concat(COMMON.stream(), jvmOptions(cluster, cluster.member(id)).stream())
        .toList();
  }

  /** Any subcommand. {@code LUMEN_JAVA_OPTS} comes after the given options, and so wins. */
  public static List<String> java(List<String> jvmOptions, List<String> arguments) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(COMMON);
    command.addAll(jvmOptions);
    String extra = System.getenv().getOrDefault("LUMEN_JAVA_OPTS", "").strip();
    if (!extra.isEmpty()) {
      command.addAll(List.of(extra.split("\\s+")));
    }
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), MAIN_CLASS));
    command.addAll(arguments);
    return command;
  }

  /** If this process was launched as a node, ends it when its launcher goes. */
  public static void exitWithLauncher() {
    if (Boolean.getBoolean(TIED_PROPERTY)) {
      Thread.ofPlatform().name("launcher").daemon().start(NodeLauncher::exitAtEndOfInput);
    }
  }

  private static void exitAtEndOfInput() {
    int status = 0;
    try {
      System.in.transferTo(OutputStream.nullOutputStream());
    } catch (IOException e) {
      status = 3;
    }
    System.exit(status);
  }

  private static List<String> jvmOptions(ClusterFile cluster, Member member) {
    return switch (member.role()) {
      case ORIGIN ->
          List.of("-XX:+UseSerialGC", "-Xms32m", "-Xmx512m", "-XX:MaxDirectMemorySize=2g");
      case REGISTRAR, TRACES ->
          List.of("-XX:+UseSerialGC", "-Xms32m", "-Xmn16m", "-Xmx2g", "-XX:ActiveProcessorCount=4");
      case EDGE -> edgeOptions(cluster, member.id());
    };
  }

  public static boolean isSmallEdge(ClusterFile cluster, String id) {
    return cluster.site(id).linkMbps() * cluster.byteScaleAt(id) <= SMALL_LINK_MBPS
        && cluster.site(id).cacheMemoryMb() <= SMALL_CACHE_MB;
  }

  /**
   * Of an edge's cache, the part that is on its heap. A lone viewer keeps 3 parts of indexes in use
   * to 13 of tiles, and only the tiles shrink with the byte scale.
   */
  public static int indexCacheMb(ClusterFile cluster, String id) {
    double share = Math.min(3 / (3 + 13 * cluster.byteScaleAt(id)), 1.0 / 3);
    return (int) (cluster.site(id).cacheMemoryMb() * share);
  }

  private static List<String> edgeOptions(ClusterFile cluster, String id) {
    int cacheMb = cluster.site(id).cacheMemoryMb();
    int heapMb = indexCacheMb(cluster, id) + EDGE_HEAP_MB;
    List<String> options = new ArrayList<>(isSmallEdge(cluster, id) ? SMALL : LARGE);
    if (!isSmallEdge(cluster, id)) {
      // A heap that grows touches each new region while it holds the lock that allocation needs.
      options.add("-Xms" + heapMb + "m");
    }
    options.add("-Xmx" + heapMb + "m");
    options.add("-XX:MaxDirectMemorySize=" + (cacheMb + EDGE_BUFFERS_MB) + "m");
    return options;
  }
}
