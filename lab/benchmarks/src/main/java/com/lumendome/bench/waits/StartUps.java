package com.lumendome.bench.waits;

import static com.lumendome.bench.waits.Stopwatch.require;
import static com.lumendome.node.ops.Table.cell;

import com.lumendome.bench.load.ProductJar;
import com.lumendome.bench.waits.Stopwatch.Lap;
import com.lumendome.bench.waits.Stopwatch.Ran;
import com.lumendome.config.ClusterFile;
import com.lumendome.config.Member;
import com.lumendome.config.Settings;
import com.lumendome.edge.cache.machine.port.ExtentName;
import com.lumendome.host.files.Folders;
import com.lumendome.keys.Keys;
import com.lumendome.keys.LocalCluster;
import com.lumendome.keys.Tls;
import com.lumendome.lab.run.meters.MetricScraper;
import com.lumendome.lab.run.os.Usage;
import com.lumendome.media.Digest;
import com.lumendome.node.NodeStatus;
import com.lumendome.origin.OriginServer;
import com.lumendome.origin.publishing.Publisher;
import com.lumendome.origin.storage.FolderStorage;
import com.lumendome.transport.client.OperatorClient;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;

/** How long the command and each kind of node take to start. */
record StartUps(Stopwatch watch, Path file, ClusterFile cluster, OperatorClient operator) {
  private static final int SITES = 120;
  private static final int SHOWS = 100;

  /** A two-hour show. */
  private static final int CACHED_SEGMENTS = 7_200;

  /** Whole blocks, and small enough that a hundred such shows fit the default cache. */
  private static final int BASE_EXTENT_BYTES = 6 << 20;

  private static final int SHARP_EXTENT_BYTES = 542 << 20;

  private static final Duration PATIENCE = Duration.ofMinutes(2);

  static void commands(Stopwatch watch, Path folder, int scale) throws Exception {
    if (scale == 1) {
      watch.repeat(
          "`--version`",
          "",
          () -> {
            Ran ran = watch.lumen("--version");
            require(ran.output().startsWith("Lumen Dome"), "no version in " + ran.output());
            return ran.lap();
          });
    }
    Path made = folder.resolve("made");
    watch.repeat(
        "`init`",
        cell("%,d sites", SITES * scale),
        () -> {
          Folders.delete(made);
          Lap lap = watch.lumen("init", made, "--sites", SITES * scale).lap();
          ClusterFile cluster = ClusterFile.read(made.resolve("cluster.yaml"));
          require(cluster.sites().size() == SITES * scale, "the cluster file lacks sites");
          Keys keys = new Keys(cluster.settings().keys());
          for (Member node : cluster.members()) {
            keys.identity(node.id())
                .certificate()
                .verify(keys.authorities().getFirst().getPublicKey());
            require(keys.identity(node.id()).toString().equals(Tls.subject(node)), "a wrong name");
          }
          return lap;
        });
  }

  static void nodes(Stopwatch watch, Path folder, int scale) throws Exception {
    Path file = folder.resolve("cluster.yaml");
    ClusterFile cluster = LocalCluster.create(file, SITES * scale);
    String sites = cell("%,d sites", SITES * scale);
    try (OperatorClient operator = new OperatorClient(cluster, Duration.ofSeconds(5))) {
      StartUps startUps = new StartUps(watch, file, cluster, operator);
      startUps.origin(sites, SHOWS * scale);
      startUps.time(
          "A registrar",
          sites,
          "registrar1",
          () -> operator.get("registrar1", NodeStatus.PATH, NodeStatus.class).problem() == null);
      startUps.edge(sites, scale);
    }
  }

  private void origin(String sites, int shows) throws Exception {
    Publisher publisher = new Publisher(cluster.settings().shows());
    for (int show = 0; show < shows; show++) {
      publisher.publish("show" + show, show, 1, Settings.MIN_BYTE_SCALE, _ -> {});
    }
    time(
        "An origin",
        sites + cell(", %,d shows", shows),
        "origin1",
        () ->
            operator.get("origin1", OriginServer.SHOWS_PATH, FolderStorage.Show[].class).length
                == shows);
  }

  /** An edge reads no tile when it starts, so sparse files stand in for extents of real size. */
  private void edge(String sites, int shows) throws Exception {
    for (int show = 0; show < shows; show++) {
      Path folder = cluster.dataFolder("s1").resolve("cache/" + new Digest(0, 0, 0, show));
      Files.createDirectories(folder);
      for (int stretch = 0; stretch < CACHED_SEGMENTS / ExtentName.SEGMENTS; stretch++) {
        try (var base = new RandomAccessFile(folder + "/" + stretch + ".base", "rw");
            var sharp = new RandomAccessFile(folder + "/" + stretch + ".sharp", "rw")) {
          base.setLength(BASE_EXTENT_BYTES);
          sharp.setLength(SHARP_EXTENT_BYTES);
        }
      }
    }
    time(
        "An edge",
        sites + cell(", %,d cached segments", shows * CACHED_SEGMENTS),
        "s1",
        () ->
            MetricScraper.read(operator, "s1", "lumen_cache_disk_bytes")
                == (long) shows
                    * (CACHED_SEGMENTS / ExtentName.SEGMENTS)
                    * (BASE_EXTENT_BYTES + SHARP_EXTENT_BYTES));
  }

  private void time(String node, String input, String id, Callable<Boolean> isRight)
      throws Exception {
    watch.repeat(
        node + " is ready",
        input,
        () -> {
          long startNs = System.nanoTime();
          Process process =
              watch.start(new ProcessBuilder(ProductJar.nodeCommand(cluster, file, id)));
          while (!operator.isReady(id)) {
            if (!process.isAlive() || System.nanoTime() - startNs > PATIENCE.toNanos()) {
              throw new IOException(id + " did not become ready:\n" + watch.errors());
            }
            Thread.sleep(20);
          }
          Lap lap = Lap.since(startNs, Usage.of(process.toHandle()).orElseThrow());
          require(isRight.call(), id + " has not found all that it was given");
          process.destroyForcibly().waitFor();
          return lap;
        });
  }
}
