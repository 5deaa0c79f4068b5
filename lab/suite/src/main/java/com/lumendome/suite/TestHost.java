package com.lumendome.suite;

import com.sun.management.OperatingSystemMXBean;
import com.sun.security.auth.module.UnixSystem;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What this machine can give the lanes.
 *
 * @param ownNetwork a command that runs its arguments in a new network; empty if that is refused
 */
record TestHost(List<Integer> cores, List<String> ownNetwork) {
  /** A lane of two cores may hold a cluster of ten JVMs. */
  private static final long BYTES_PER_CORE = 2L << 30;

  /**
   * Chromium is offline with loopback alone, so it gets a cable that leads nowhere. That has no
   * IPv6 address, whose late arrival Chromium would take for a change of network.
   */
  private static final String LINKS =
      """
      ip link set lo up
      ip link add lane type veth peer nowhere
      ip link set lane addrgenmode none
      ip link set nowhere addrgenmode none
      ip address add 192.0.2.1/32 dev lane
      ip link set lane up
      ip link set nowhere up
      """;

  static TestHost measure() throws IOException, InterruptedException {
    long memory =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    // A container's quota may allow fewer cores than the process can run on.
    int usable = Runtime.getRuntime().availableProcessors();
    return new TestHost(
        allowedCores().limit(Math.min(usable, Math.max(2, memory / BYTES_PER_CORE))).toList(),
        newNetwork());
  }

  private static Stream<Integer> allowedCores() throws IOException {
    return Files.readAllLines(Path.of("/proc/self/status")).stream()
        .filter(line -> line.startsWith("Cpus_allowed_list:"))
        .flatMap(line -> Stream.of(line.replaceFirst(".*\\s", "").split(",", -1)))
        .map(range -> Stream.of(range.split("-", -1)).map(Integer::valueOf).toList())
        .flatMap(ends -> IntStream.rangeClosed(ends.getFirst(), ends.getLast()).boxed());
  }

  /** An ordinary user gets the right from a user namespace, and drops it before the tests run. */
  private static List<String> newNetwork() throws IOException, InterruptedException {
    String script =
        new UnixSystem().getUid() == 0
            ? "exec unshare --net sh -ec '%s exec \"$@\"' - \"$@\""
            : "exec unshare --net --map-current-user --keep-caps sh -ec '%s"
                + " exec setpriv --inh-caps=-all --ambient-caps=-all \"$@\"' - \"$@\"";
    List<String> command = List.of("sh", "-c", script.formatted(LINKS), "-");
    ProcessBuilder trial = new ProcessBuilder(new ArrayList<>(command));
    trial.command().add("true");
    return trial.redirectError(Redirect.DISCARD).start().waitFor() == 0 ? command : List.of();
  }
}
