package com.lumendome.bench.disk;

import com.lumendome.edge.cache.machine.disk.DiskLedger;
import com.lumendome.edge.cache.machine.disk.EvictionOrder;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.LongFunction;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Replays a {@link DemandTrace} against each eviction policy. See journal/disk-eviction.md. */
@Command(name = "evictions", description = "Replays ten days of demand against eviction policies.")
public final class Evictions implements Callable<Integer> {
  /** The disk fills in these, and they are not counted. */
  private static final int FIRST_DAYS = 3;

  private static final double HOURS = EvictionOrder.HALF_LIFE_MS / DemandTrace.HOUR_MS;
  private static final int VIEWERS = DiskLedger.LEAST_VIEWERS;

  @Option(names = "--shows", description = "Each lasts two hours, and takes 129 GB whole.")
  private int shows = 300;

  @Option(names = "--skew", description = "The exponent of Zipf's law.")
  private double skew = 0.9;

  @Option(names = "--seed", description = "Of the demand.")
  private long seed = 1;

  @Option(names = "--tb", split = ",", description = "The sizes of the disk.")
  private List<Double> terabytes = List.of(0.5, 2.0, 6.0);

  private record Policy(String name, LongFunction<ReplayedDisk> disk) {}

  @Override
  public Integer call() {
    List<Policy> policies =
        List.of(
            new Policy("LRU", ReplayedDisk.Lru::new),
            new Policy("S3-FIFO", ReplayedDisk.S3Fifo::new),
            new Policy("W-TinyLFU", ReplayedDisk.TinyLfu::new),
            viewings("The edge's", HOURS, VIEWERS, false),
            viewings("but writing all", HOURS, VIEWERS, true),
            viewings("but blind to size", HOURS, Double.POSITIVE_INFINITY, false),
            viewings("but with a half-life of 6 h", 6, VIEWERS, false),
            viewings("but with a half-life of 96 h", 96, VIEWERS, false),
            viewings("but at least 1 viewer's bytes", HOURS, 1, false),
            viewings("but at least 4 viewers' bytes", HOURS, 4, false),
            new Policy("W-TinyLFU of single tiles", ReplayedDisk.TinyLfuOfTiles::new));
    List<DemandTrace.Visit> visits = DemandTrace.draw(shows, skew, seed);
    System.out.println("| Disk, TB | Policy | Fetched | After the scan | Written, TB a day |");
    System.out.println("|---|---|---|---|---|");
    for (double size : terabytes) {
      for (Policy policy : policies) {
        ReplayedDisk disk = policy.disk.apply((long) (size * 1e12 / DemandTrace.SAMPLING));
        System.out.printf("| %s | %s | %s |%n", size, policy.name, replay(visits, disk));
      }
    }
    return 0;
  }

  private static Policy viewings(String name, double hours, double viewers, boolean admitsAll) {
    return new Policy(name, it -> new ReplayedDisk.Viewings(it, hours, viewers, admitsAll));
  }

  /** The shares are of the viewers' sharp bytes: in all, and in the hour after the scan. */
  private static String replay(List<DemandTrace.Visit> visits, ReplayedDisk disk) {
    DoubleSummaryStatistics all = new DoubleSummaryStatistics();
    DoubleSummaryStatistics afterScan = new DoubleSummaryStatistics();
    for (DemandTrace.Visit visit : visits) {
      double share =
          (double) disk.play(visit.stretch(), visit.pieces(), visit.atMs())
              / ReplayedDisk.bytesOf(visit.pieces());
      double sinceScanMs = visit.atMs() - DemandTrace.SCAN_END_MS;
      if (visit.atMs() < FIRST_DAYS * DemandTrace.DAY_MS) {
        disk.writtenBytes = 0;
      } else if (!visit.scans()) {
        all.accept(share);
        if (sinceScanMs >= 0 && sinceScanMs < DemandTrace.HOUR_MS) {
          afterScan.accept(share);
        }
      }
    }
    return "%.1f%% | %.1f%% | %.2f"
        .formatted(
            100 * all.getAverage(),
            100 * afterScan.getAverage(),
            disk.writtenBytes / 1e12 * DemandTrace.SAMPLING / (DemandTrace.DAYS - FIRST_DAYS));
  }
}
