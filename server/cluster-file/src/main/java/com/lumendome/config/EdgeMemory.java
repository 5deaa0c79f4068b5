package com.lumendome.config;

import com.lumendome.media.Bitrates;
import com.sun.management.OperatingSystemMXBean;
import io.netty.util.internal.PlatformDependent;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Optional;

/**
 * How an edge divides the memory that it really has. A cache fills only as a show goes on, so one
 * that did not fit would have the kernel kill the edge in the middle of it.
 *
 * @param cacheMb {@code cache_memory_mb}, or as much of it as fits
 * @param indexMb the part of the cache that is on the heap
 * @param heapMb the most that its own work may take of the heap
 */
public record EdgeMemory(int cacheMb, int indexMb, int heapMb) {
  /** Overrides {@link #availableMb}, for a node that shares its machine. */
  public static final String SHARE_PROPERTY = "lumen.memoryMb";

  /**
   * The control state takes about 300 MB with every part at its limit, and a node that fetches a
   * snapshot holds two for a moment.
   */
  public static final int CONTROL_STATE_MB = 768;

  /**
   * A viewer makes this much garbage in about a second. A larger part makes a join's pauses long.
   */
  private static final int VIEWERS_A_YOUNG_MB = 16;

  private static final int LEAST_YOUNG_MB = 32;

  /** Twice the 30 kB that a viewer keeps alive. */
  private static final int VIEWERS_AN_OLD_MB = 16;

  /** Twice what an edge keeps alive besides viewers and indexes. */
  private static final int OWN_OLD_MB = 96;

  /** The heap beyond the indexes, at least. */
  private static final int LEAST_SESSIONS_MB = 512;

  /** Most of it is room for their garbage. */
  private static final int VIEWERS_A_MB = 5;

  /**
   * Of the indexes' share, if the machine has it to spare. On demand, indexes and their fetches die
   * old, and without this room the collector would never rest.
   */
  private static final int MOST_SLACK_TIMES = 2;

  /** What the JVM itself and the sockets of a full site take. */
  private static final int OUTSIDE_MB = 512;

  /** The most that an edge's sockets may take outside the heap, where its tiles are too. */
  private static final int MAX_BUFFERS_MB = 2_048;

  /** What a node that is not an edge takes when it is not busy. */
  private static final int OTHER_NODE_MB = 160;

  /** The machine's memory, or the limit of this process's control group if that is less. */
  public static long availableMb() {
    Long share = Long.getLong(SHARE_PROPERTY);
    return share != null ? share : machineMb();
  }

  /** The same, whatever this node's share of it is. */
  public static long machineMb() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize()
        >> 20;
  }

  public static EdgeMemory within(long availableMb, ClusterFile cluster, String id) {
    long roomMb = Math.max(availableMb - sessionsMb(cluster, id) - OUTSIDE_MB, availableMb / 4);
    int cacheMb = Math.clamp(roomMb, 1, cluster.site(id).cacheMemoryMb());
    int indexMb = (int) (cacheMb * indexShare(cluster.bitratesAt(id)));
    int slackMb = Math.clamp(roomMb - cacheMb, 0, MOST_SLACK_TIMES * indexMb);
    int sessionsMb = (int) Math.min(sessionsMb(cluster, id), availableMb / 3);
    return new EdgeMemory(cacheMb, indexMb, indexMb + sessionsMb + slackMb);
  }

  /** Also keeps within the limits of this JVM, which may have been started with other options. */
  public static EdgeMemory ofThisProcess(ClusterFile cluster, String id) {
    EdgeMemory planned = within(availableMb(), cluster, id);
    long heapMb = Runtime.getRuntime().maxMemory() >> 20;
    long directMb = PlatformDependent.maxDirectMemory() >> 20;
    // The second bounds are for small limits. The eighth is for a collector's own reserve.
    long indexRoomMb = Math.max(heapMb + heapMb / 8 - sessionsMb(cluster, id), heapMb / 2);
    long tileRoomMb = Math.max(directMb - OUTSIDE_MB, directMb / 2);
    int indexMb = (int) Math.min(planned.indexMb, indexRoomMb);
    int tileMb = (int) Math.min(planned.cacheMb - planned.indexMb, tileRoomMb);
    return new EdgeMemory(indexMb + tileMb, indexMb, (int) Math.min(heapMb, Integer.MAX_VALUE));
  }

  /** What one edge gets when these nodes share the memory, in proportion to what it would take. */
  public static long shareMb(long availableMb, ClusterFile cluster, List<Member> nodes, String id) {
    List<Member> edges = nodes.stream().filter(node -> node.role() == Role.EDGE).toList();
    long othersMb = (long) OTHER_NODE_MB * (nodes.size() - edges.size());
    long allMb = edges.stream().mapToLong(edge -> wantedMb(cluster, edge.id())).sum();
    return Math.max(availableMb - othersMb, availableMb / 2) * wantedMb(cluster, id) / allMb;
  }

  /** The collector's young generation, at an edge for so many viewers. */
  public int youngMb(int viewers) {
    return Math.min(Math.max(LEAST_YOUNG_MB, viewers / VIEWERS_A_YOUNG_MB), heapMb / 4);
  }

  /** The heap that so many viewers use. It grows past this only if their indexes need it. */
  public int usualHeapMb(int viewers) {
    int sessionsMb = youngMb(viewers) + OWN_OLD_MB + viewers / VIEWERS_AN_OLD_MB;
    return Math.min(heapMb, sessionsMb + indexMb);
  }

  /**
   * The most that the heap may grow to, with the largest control state. It keeps within the edge's
   * share of the machine, since the serial collector lets garbage fill all that it may.
   */
  public int ceilingMb(long shareMb, int viewers) {
    int wantedMb = Math.max(LEAST_SESSIONS_MB, usualHeapMb(viewers)) + CONTROL_STATE_MB;
    long roomMb = shareMb - (cacheMb - indexMb) - OUTSIDE_MB;
    return (int) Math.max(heapMb, Math.min(wantedMb, roomMb));
  }

  public int directMb() {
    return cacheMb + MAX_BUFFERS_MB;
  }

  /** What to tell the operator, if the cache is smaller than the file says. */
  public Optional<String> shortfall(ClusterFile cluster, String id) {
    int askedMb = cluster.site(id).cacheMemoryMb();
    return Optional.of(
            "cache_memory_mb is %d, but only %d MB fit in this edge's memory, so it uses those"
                .formatted(askedMb, cacheMb))
        .filter(_ -> cacheMb < askedMb);
  }

  private static int sessionsMb(ClusterFile cluster, String id) {
    return Math.max(LEAST_SESSIONS_MB, cluster.site(id).viewers() / VIEWERS_A_MB);
  }

  private static long wantedMb(ClusterFile cluster, String id) {
    return (long) cluster.site(id).cacheMemoryMb() + sessionsMb(cluster, id) + OUTSIDE_MB;
  }

  /**
   * A lone viewer of a show at full size keeps 3 parts of indexes in use to 13 of tiles. A lighter
   * show has the same indexes.
   */
  public static double indexShare(Bitrates shows) {
    double tiles = 13 * (shows.segmentBytes() / Bitrates.FULL_SIZE.segmentBytes());
    return Math.min(3 / (3 + tiles), 1.0 / 3);
  }
}
