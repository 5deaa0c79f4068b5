package com.lumendome.lab.run.os;

import com.lumendome.media.Decimals;
import com.sun.management.UnixOperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;

/** What a process has used since it started. */
public record Usage(Duration cpu, long peakRssKb) {
  public static final Usage NONE = new Usage(Duration.ZERO, 0);

  /** For this process, and for each that it starts. */
  public static long mostOpenFiles() {
    return ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
        .getMaxFileDescriptorCount();
  }

  /** Empty if the process has ended. */
  public static Optional<Usage> of(ProcessHandle process) {
    return statusKb(process, "VmHWM:")
        .flatMap(kb -> process.info().totalCpuDuration().map(cpu -> new Usage(cpu, kb)));
  }

  /** At present. It too is empty if the process has ended. */
  public static Optional<Long> residentMb(ProcessHandle process) {
    return statusKb(process, "VmRSS:").map(kb -> kb >> 10);
  }

  private static Optional<Long> statusKb(ProcessHandle process, String key) {
    try {
      return Files.readAllLines(Path.of("/proc/" + process.pid() + "/status")).stream()
          .filter(line -> line.startsWith(key))
          .map(line -> Long.parseLong(line.replaceAll("\\D", "")))
          .findFirst();
    } catch (IOException ended) {
      return Optional.empty();
    }
  }

  /** The mean number of cores that were busy since {@code earlier}, to a hundredth. */
  public double coresSince(Usage earlier, double seconds) {
    return Decimals.rounded(cpu.minus(earlier.cpu).toMillis() / 1e3 / seconds, 2);
  }

  public double peakRssMb() {
    return (double) Math.round(peakRssKb / 1024.0);
  }

  /** The usage of two processes that ran one after the other. */
  public Usage then(Usage next) {
    return new Usage(cpu.plus(next.cpu), Math.max(peakRssKb, next.peakRssKb));
  }
}
