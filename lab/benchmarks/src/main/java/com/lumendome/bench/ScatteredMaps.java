package com.lumendome.bench;

import com.lumendome.bench.load.ProductJar;
import com.lumendome.bench.load.TraceLoad;
import com.lumendome.host.files.Folders;
import com.lumendome.lab.stores.StoreRig;
import com.lumendome.media.CrowdMap;
import com.lumendome.traces.TraceRelay;
import com.lumendome.traces.wire.MapWindow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * One group of real trace stores, and sites' own caches of maps. Viewers join at random places in
 * the catalogue, play, and leave. The same catalogue is then watched from new sites, again and
 * again.
 */
@Command(name = "crowd-maps", description = "Times the crowd maps of scattered viewers.")
final class ScatteredMaps implements Callable<Integer> {
  private static final int CHUNK_S = 5;
  private static final int STEP_MS = 50;

  @Option(names = "--viewers", description = "Who watch at once.")
  int viewers = 40_000;

  @Option(names = "--sites", description = "Over which they are spread.")
  int sites = 24;

  @Option(names = "--history", description = "Earlier viewers of each of the ten shows.")
  int history = 48;

  @Option(names = "--show-s", description = "The length of each show.")
  int showS = 7_200;

  @Option(names = "--join-s", description = "The time over which the viewers join.")
  double joinS = 2.4;

  @Option(names = "--play-s", description = "How long a round lasts.")
  int playS = 20;

  @Option(names = "--rounds", description = "The stores restart before the last.")
  int rounds = 3;

  private static final class Viewer {
    final int show;
    final int firstSegment;
    final long joinNs;
    int mappedWindow = -1;

    Viewer(int show, int firstSegment, long joinNs) {
      this.show = show;
      this.firstSegment = firstSegment;
      this.joinNs = joinNs;
    }
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    Path folder = Files.createTempDirectory("lumen-crowd-maps");
    try (StoreRig rig = new StoreRig(folder, 1, sites, ProductJar.path().toString())) {
      rig.start(rig.stores());
      int earlier = history * TraceLoad.SHOWS;
      new TraceLoad(earlier).upload(rig, earlier * (showS / CHUNK_S), 0, 9_000);
      for (int round = 1; round <= rounds; round++) {
        if (round == rounds) {
          rig.stores().forEach(rig::kill);
          rig.start(rig.stores());
        }
        rig.emptyRelays();
        play(rig, round);
      }
    } finally {
      Folders.delete(folder);
    }
    return 0;
  }

  private void play(StoreRig rig, int round) throws InterruptedException {
    SplittableRandom random = new SplittableRandom();
    long startNs = System.nanoTime();
    List<List<Viewer>> audiences =
        IntStream.range(0, sites).<List<Viewer>>mapToObj(_ -> new ArrayList<>()).toList();
    for (int i = 0; i < viewers; i++) {
      audiences
          .get(i % sites)
          .add(
              new Viewer(
                  random.nextInt(TraceLoad.SHOWS),
                  random.nextInt(showS - playS - CHUNK_S),
                  startNs + (long) (1e9 * joinS * i / viewers)));
    }
    Histogram firstMs = new ConcurrentHistogram(2);
    Histogram laterMs = new ConcurrentHistogram(2);
    double cpuBeforeS = rig.cpuSeconds();
    while (System.nanoTime() - startNs < Duration.ofSeconds(playS).toNanos()) {
      IntStream.range(0, sites)
          .mapToObj(
              site ->
                  rig.atSite(
                      site,
                      (relay, nowUs) -> look(audiences.get(site), relay, nowUs, firstMs, laterMs)))
          .toList()
          .forEach(CompletableFuture::join);
      Thread.sleep(STEP_MS);
    }
    System.out.printf(
        "round %d: %d of %d had a map within 1 s of joining; p50 %d, p99 %d, max %d ms. %d of %d later windows were over 1 s late. %.2f cores a store%n",
        round,
        firstMs.getCountBetweenValues(0, 1_000),
        viewers,
        firstMs.getValueAtPercentile(50),
        firstMs.getValueAtPercentile(99),
        firstMs.getMaxValue(),
        laterMs.getTotalCount() - laterMs.getCountBetweenValues(0, 1_000),
        laterMs.getTotalCount(),
        (rig.cpuSeconds() - cpuBeforeS) / playS / rig.stores().size());
  }

  /** Each viewer asks for the map of its segment. A wait counts from when it entered the window. */
  private static boolean look(
      List<Viewer> audience, TraceRelay relay, long nowUs, Histogram firstMs, Histogram laterMs) {
    long nowNs = System.nanoTime();
    for (Viewer viewer : audience) {
      if (nowNs - viewer.joinNs < 0) {
        break;
      }
      long playedMs = (nowNs - viewer.joinNs) / 1_000_000;
      int segment = viewer.firstSegment + (int) (playedMs / 1_000);
      int window = segment / MapWindow.SEGMENTS;
      byte[] map = relay.crowdMap(TraceLoad.show(viewer.show), segment, nowUs);
      if (map != null && window > viewer.mappedWindow) {
        var _ = CrowdMap.decode(segment, map).orElseThrow();
        if (viewer.mappedWindow < 0) {
          firstMs.recordValue(playedMs);
        } else {
          laterMs.recordValue(
              playedMs
                  - 1_000L
                      * ((viewer.mappedWindow + 1L) * MapWindow.SEGMENTS - viewer.firstSegment));
        }
        viewer.mappedWindow = window;
      }
    }
    return true;
  }
}
