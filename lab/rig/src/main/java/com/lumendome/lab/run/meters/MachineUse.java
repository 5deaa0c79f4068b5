package com.lumendome.lab.run.meters;

import com.lumendome.media.Decimals;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/**
 * How busy a whole machine was, so that a run can name its limit.
 *
 * @param busyCores the mean
 * @param stolenCores what a virtual machine's host kept from it
 */
public record MachineUse(int cores, double busyCores, double stolenCores) {
  /** The first line of {@code /proc/stat}, in the kernel's ticks. */
  public record Reading(long all, long idle, long stolen) {
    public static Reading now() throws IOException {
      long[] ticks =
          Arrays.stream(Files.readAllLines(Path.of("/proc/stat")).getFirst().split(" +"), 1, 9)
              .mapToLong(Long::parseLong)
              .toArray();
      return new Reading(Arrays.stream(ticks).sum(), ticks[3] + ticks[4], ticks[7]);
    }

    public MachineUse since(Reading start) {
      int cores = Runtime.getRuntime().availableProcessors();
      double perTick = (double) cores / Math.max(1, all - start.all);
      double stolenCores = (stolen - start.stolen) * perTick;
      double busyCores = cores - (idle - start.idle) * perTick - stolenCores;
      return new MachineUse(
          cores, Decimals.rounded(busyCores, 2), Decimals.rounded(stolenCores, 2));
    }
  }

  public double share() {
    return (busyCores + stolenCores) / cores;
  }
}
