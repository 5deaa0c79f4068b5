package com.lumendome.node;

import com.lumendome.config.ClusterFile;
import com.lumendome.config.EdgeMemory;
import com.lumendome.config.Member;
import com.lumendome.config.Role;
import com.lumendome.host.Jdk;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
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

  /** What an origin's heap has for its own work. */
  private static final int ORIGIN_MB = 512;

  private static final List<String> COMMON =
      List.of(
          "--enable-native-access=ALL-UNNAMED",
          "--sun-misc-unsafe-memory-access=allow",
          "-XX:+ExitOnOutOfMemoryError",
          "-XX:-UsePerfData",
          "-Dio.netty.leakDetection.level=disabled");

  /** What a child must share with this process: its Java and its native libraries. */
  private static final List<String> INHERITED =
      List.of(
          "lumen.java", "java.library.path", "com.amazon.corretto.crypto.provider.useExternalLib");

  private static final List<String> SERIAL = List.of("-XX:+UseSerialGC");

  /**
   * Collectors that hardly pause take up to a tenth more CPU, and answer no sooner for it. The
   * buffers of fetches must be small against a region. See journal/edge-heap.md and edge-pauses.md.
   */
  private static final List<String> EDGE_G1 =
      List.of(
          "-XX:+UseG1GC",
          "-XX:MaxGCPauseMillis=20",
          "-XX:G1HeapRegionSize=4m",
          // What outlives two pauses is a session or an index. A join would copy each many times.
          "-XX:MaxTenuringThreshold=1",
          // Sessions always point to young bids, so a pause has to scan their cards anyway.
          "-XX:+UnlockDiagnosticVMOptions",
          "-XX:-G1UseConcRefinement",
          // An edge keeps its classes. Looking for dead code stopped it for up to 60 ms in a join.
          "-XX:-ClassUnloadingWithConcurrentMark",
          // So each time that its classes outgrew their space, it collected the whole heap at once.
          "-XX:MetaspaceSize=256m",
          // The heap grows with what is alive, and not to make pauses rarer.
          "-XX:GCTimeRatio=2",
          "-XX:MaxHeapFreeRatio=100");

  private static final List<String> G1 = List.of("-XX:+UseG1GC", "-XX:MaxGCPauseMillis=10");

  private static final List<String> SMALL =
      List.of("-XX:TieredStopAtLevel=1", "-XX:ActiveProcessorCount=2");

  /**
   * On huge pages: a tick is mostly cache and TLB misses. With less inlining the compiler has half
   * the work, and a crowd that takes a new path undoes less of it. See journal/cheap-joins.md.
   */
  private static final List<String> LARGE =
      List.of(
          "-XX:+UseTransparentHugePages",
          "-XX:+UseCompactObjectHeaders",
          "-XX:TrimNativeHeapInterval=5000",
          "-XX:MaxInlineLevel=5",
          "-XX:FreqInlineSize=100",
          "-XX:InlineSmallCode=1000");

  /** An audience of this size takes the usual heap anyway. */
  private static final int TOUCHED_HEAP_VIEWERS = 1_000;

  /** Every branch is compiled, so the first firework undoes none. */
  private static final List<String> EVERY_BRANCH =
      List.of("-XX:PerMethodTrapLimit=0", "-XX:PerBytecodeTrapLimit=0");

  /** On fewer, that work takes the viewers' CPU for a minute. See journal/redirect-storm.md. */
  private static final int FULL_SITE_CORES = 4;

  /** A pause then lasts about 15 ms. More threads spin while they wait for each other. */
  private static final int VIEWERS_A_COLLECTOR = 500;

  private NodeLauncher() {}

  /** {@code java ... ROLE CLUSTER.yaml ID}, in a list that the caller may add options to. */
  public static List<String> command(ClusterFile cluster, Path clusterFile, String id) {
    return commandOn(ownCores(), cluster, clusterFile, id);
  }

  /** The same, for a node that will be held to so many cores. */
  public static List<String> commandOn(
      int cores, ClusterFile cluster, Path clusterFile, String id) {
    return command(List.of(cluster.member(id)), cores, cluster, clusterFile, id);
  }

  /** The same, for one of several nodes that share this machine's memory. */
  public static List<String> commandAmong(
      List<Member> nodes, ClusterFile cluster, Path clusterFile, String id) {
    return command(nodes, ownCores(), cluster, clusterFile, id);
  }

  private static List<String> command(
      List<Member> nodes, int cores, ClusterFile cluster, Path clusterFile, String id) {
    Member member = cluster.member(id);
    List<String> options = new ArrayList<>(jvmOptions(cluster, member, nodes, cores));
    options.addAll(List.of("-D" + TIED_PROPERTY + "=true", "-Dstderr.encoding=UTF-8"));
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
    Member self = cluster.member(id);
    return Stream.concat(
            COMMON.stream(), jvmOptions(cluster, self, List.of(self), ownCores()).stream())
        .toList();
  }

  /** Any subcommand. {@code LUMEN_JAVA_OPTS} comes after the given options, and so wins. */
  public static List<String> java(List<String> jvmOptions, List<String> arguments) {
    List<String> command = new ArrayList<>();
    command.add(Jdk.ofThisProcess().java().toString());
    command.addAll(COMMON);
    INHERITED.stream()
        .filter(name -> System.getProperty(name) != null)
        .forEach(name -> command.add("-D" + name + "=" + System.getProperty(name)));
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
    if (System.clearProperty(TIED_PROPERTY) != null) {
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

  private static int ownCores() {
    return Runtime.getRuntime().availableProcessors();
  }

  private static List<String> jvmOptions(
      ClusterFile cluster, Member member, List<Member> nodes, int cores) {
    boolean large = member.role() == Role.EDGE && !isSmallEdge(cluster, member.id());
    List<String> options = new ArrayList<>();
    if (!large && !Jdk.collectorIsChosen()) {
      // In a large sale, the serial collector stops an origin for 80 ms. See
      // journal/ticket-rush.md.
      options.addAll(member.role() == Role.ORIGIN ? G1 : SERIAL);
    }
    options.addAll(
        switch (member.role()) {
          case ORIGIN ->
              List.of(
                  "-Xms32m",
                  "-Xmx" + (ORIGIN_MB + EdgeMemory.CONTROL_STATE_MB) + "m",
                  "-XX:MaxDirectMemorySize=2g");
          case REGISTRAR, TRACES ->
              List.of("-Xms32m", "-Xmn16m", "-Xmx2g", "-XX:ActiveProcessorCount=4");
          case EDGE -> edgeOptions(cluster, member.id(), nodes, cores);
        });
    if (large && cores >= FULL_SITE_CORES) {
      options.addAll(EVERY_BRANCH);
    }
    return options;
  }

  public static boolean isSmallEdge(ClusterFile cluster, String id) {
    return cluster.linkMbpsAt(id) <= SMALL_LINK_MBPS
        && cluster.site(id).cacheMemoryMb() <= SMALL_CACHE_MB;
  }

  private static List<String> edgeOptions(
      ClusterFile cluster, String id, List<Member> nodes, int cores) {
    long shareMb = EdgeMemory.shareMb(EdgeMemory.availableMb(), cluster, nodes, id);
    EdgeMemory memory = EdgeMemory.within(shareMb, cluster, id);
    List<String> options = new ArrayList<>();
    if (isSmallEdge(cluster, id)) {
      options.addAll(SMALL);
      options.add("-Xms24m");
    } else {
      boolean alone = nodes.stream().filter(node -> node.role() == Role.EDGE).count() == 1;
      options.addAll(LARGE);
      options.addAll(largeHeap(memory, cluster.site(id).viewers(), cores, alone));
    }
    options.add("-Xmx" + memory.ceilingMb(shareMb, cluster.site(id).viewers()) + "m");
    options.add("-XX:MaxDirectMemorySize=" + memory.directMb() + "m");
    options.add("-D" + EdgeMemory.SHARE_PROPERTY + "=" + shareMb);
    return options;
  }

  /**
   * A pause that copies into untouched pages lasts up to 100 ms in a virtual machine. Unlike -Xms,
   * a percentage gives way to an operator's lower -Xmx. See journal/bugs/slow-regrants.md.
   */
  private static List<String> largeHeap(EdgeMemory memory, int viewers, int cores, boolean alone) {
    List<String> options = new ArrayList<>();
    if (!Jdk.collectorIsChosen()) {
      int threads = Math.clamp(Math.ceilDiv(viewers, VIEWERS_A_COLLECTOR), 1, cores);
      options.addAll(EDGE_G1);
      options.add("-XX:ParallelGCThreads=" + threads);
      options.add("-Xmn" + memory.youngMb(viewers) + "m");
    }
    boolean touched = alone && viewers >= TOUCHED_HEAP_VIEWERS && cores >= FULL_SITE_CORES;
    int firstMb = memory.usualHeapMb(viewers) - (touched ? 0 : memory.indexMb());
    double percent = Math.min(100, 100.0 * firstMb / EdgeMemory.machineMb());
    options.add(String.format(Locale.ROOT, "-XX:InitialRAMPercentage=%.4f", percent));
    if (touched) {
      options.add("-XX:+AlwaysPreTouch");
    }
    return options;
  }
}
