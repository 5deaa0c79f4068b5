package com.lumendome.suite;

import com.sun.management.OperatingSystemMXBean;
import com.sun.security.auth.module.UnixSystem;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What this machine can give the lanes.
 *
 * @param ownNetwork a command that runs its arguments in a new network; empty if that is refused
 */
record Host(List<Integer> cores, List<String> ownNetwork) {
  /** A lane of two cores may hold a cluster of ten JVMs. */
  private static final long BYTES_PER_CORE = 2L << 30;

  static Host measure() throws IOException, InterruptedException {
    long memory =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    // A container's quota may allow fewer cores than the process can run on.
    int usable = Runtime.getRuntime().availableProcessors();
    return new Host(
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
            ? "exec unshare --net sh -c 'ip link set lo up && exec \"$@\"' - \"$@\""
            : "exec unshare --net --map-current-user --keep-caps sh -c 'ip link set lo up &&"
                + " exec setpriv --inh-caps=-all --ambient-caps=-all \"$@\"' - \"$@\"";
    Process trial =
        new ProcessBuilder("sh", "-c", script, "-", "true").redirectError(Redirect.DISCARD).start();
    return trial.waitFor() == 0 ? List.of("sh", "-c", script, "-") : List.of();
  }
}
