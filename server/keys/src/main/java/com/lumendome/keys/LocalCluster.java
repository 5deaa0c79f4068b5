package com.lumendome.keys;

import com.lumendome.config.Address;
import com.lumendome.config.ClusterFile;
import com.lumendome.config.Member;
import com.lumendome.config.Role;
import com.lumendome.config.Settings;
import com.lumendome.config.SitePlace;
import com.lumendome.config.SiteSpec;
import com.lumendome.host.files.AtomicFiles;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntFunction;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Lays out a cluster on loopback: two origins, one group of each kind, and a ring of sites. */
public final class LocalCluster {
  /** Below the ports that Linux hands to outgoing connections, which could take one meanwhile. */
  private static final int FIRST_PORT = 10_000;

  private static final int LAST_PORT = 32_000;

  /** The UDP port of the same number serves as a lock on each TCP port that was handed out. */
  private static final Queue<DatagramSocket> CLAIMS = new ConcurrentLinkedQueue<>();

  private LocalCluster() {}

  /** Uses the ports from {@code firstPort} up: {@link #ports} of them. */
  public static ClusterFile of(Settings settings, int sites, int firstPort) {
    return of(settings, sites, firstPort, List.of());
  }

  /** Each region gets an arc of the ring, and the other nodes go to the regions in turn. */
  public static ClusterFile of(Settings settings, int sites, int firstPort, List<String> regions) {
    IntFunction<Optional<String>> region =
        turn ->
            regions.isEmpty() ? Optional.empty() : Optional.of(regions.get(turn % regions.size()));
    IntSupplier ports = IntStream.iterate(firstPort, port -> port + 1).iterator()::nextInt;
    Supplier<Optional<String>> places =
        IntStream.iterate(0, turn -> turn + 1).mapToObj(region).iterator()::next;
    List<Member> origins = members("origin", 2, Role.ORIGIN, ports, places);
    List<Member> registrars =
        members("registrar", ClusterFile.GROUP_SIZE, Role.REGISTRAR, ports, places);
    List<Member> traces = members("traces", ClusterFile.GROUP_SIZE, Role.TRACES, ports, places);
    List<SiteSpec> specs = new ArrayList<>();
    while (specs.size() < sites) {
      int at = specs.size();
      Member edge = new Member("s" + (at + 1), Role.EDGE, Address.loopback(ports.getAsInt()));
      List<String> neighbors =
          IntStream.of((at + 1) % sites, (at + sites - 1) % sites)
              .filter(other -> other != at)
              .distinct()
              .mapToObj(other -> "s" + (other + 1))
              .toList();
      SitePlace place = new SitePlace(region.apply(at * regions.size() / sites), Optional.empty());
      specs.add(new SiteSpec(edge, Address.loopback(ports.getAsInt()), 10_000, neighbors, place));
    }
    return new ClusterFile(settings, origins, List.of(registrars), List.of(traces), specs);
  }

  /** Writes the file and keys of a cluster on free ports, with the default settings. */
  public static ClusterFile create(Path file, int sites) throws IOException {
    ClusterFile cluster =
        of(Settings.defaults(AtomicFiles.folderOf(file)), sites, freePorts(ports(sites)));
    cluster.write(file);
    KeyMaker.issueMissing(cluster);
    return cluster;
  }

  public static int ports(int sites) {
    return 8 + 2 * sites;
  }

  /**
   * The first of a random run of TCP ports that are all free now. No other call on this machine
   * gets them while this process lives, even if their nodes have yet to start, or are down.
   */
  public static int freePorts(int count) throws IOException {
    for (int attempt = 0; attempt < 100; attempt++) {
      int first = ThreadLocalRandom.current().nextInt(FIRST_PORT, LAST_PORT - count);
      if (IntStream.range(first, first + count).allMatch(LocalCluster::claim)) {
        return first;
      }
    }
    throw new IOException("found no " + count + " free ports in a row");
  }

  private static boolean claim(int port) {
    try {
      // The lock comes first, or the trial could keep another's node from starting.
      CLAIMS.add(new DatagramSocket(port, InetAddress.getLoopbackAddress()));
      new ServerSocket(port, 1, InetAddress.getLoopbackAddress()).close();
      return true;
    } catch (IOException taken) {
      return false;
    }
  }

  private static List<Member> members(
      String prefix, int count, Role role, IntSupplier ports, Supplier<Optional<String>> regions) {
    return IntStream.rangeClosed(1, count)
        .mapToObj(
            number ->
                new Member(prefix + number, role, Address.loopback(ports.getAsInt()))
                    .in(regions.get()))
        .toList();
  }
}
