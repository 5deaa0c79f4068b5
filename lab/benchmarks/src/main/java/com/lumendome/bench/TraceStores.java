package com.lumendome.bench;

import com.lumendome.bench.load.ProductJar;
import com.lumendome.bench.load.TraceLoad;
import com.lumendome.host.files.Folders;
import com.lumendome.lab.stores.StoreRig;
import com.lumendome.node.NodeStatus;
import com.lumendome.traces.operator.Export;
import com.lumendome.traces.operator.TraceClient;
import com.lumendome.traces.server.DeleteRequest;
import com.lumendome.transport.client.OperatorClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** Trace stores as real processes with TLS. It fails unless every chunk is read back twice. */
@Command(
    name = "trace-stores",
    description = "Uploads to trace stores, and reads every chunk back.")
final class TraceStores implements Callable<Integer> {
  @Option(names = "--groups", description = "Groups of three stores.")
  int groups = 1;

  @Option(names = "--chunks", description = "Chunks to upload, of 813 bytes each.")
  int chunks = 1_000_000;

  @Option(names = "--viewers", description = "Viewers who take turns.")
  int viewers = 40_000;

  @Option(names = "--rate", description = "Chunks a second; 0 finds the limit.")
  int rate = 0;

  @Option(names = "--export", description = "Then time an export.")
  boolean export;

  @Option(names = "--wipe", description = "Then time a store's restart, with its disk and without.")
  boolean wipe;

  @Option(
      names = "--delete",
      description =
          "Last, time the delete of a viewer and of a show, until their bytes are off the disks.")
  boolean delete;

  @Option(
      names = "--folder",
      description =
          "Keeps the stores here. A later run with the same --chunks goes on with them, and uploads nothing.")
  @Nullable Path kept;

  @Option(
      names = "--export-to",
      description = "A folder for the export, which is larger than a store.")
  @Nullable Path exportTo;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Path folder =
        kept == null
            ? Files.createTempDirectory("lumen-trace-stores")
            : Files.createDirectories(kept);
    boolean filled = Files.exists(folder.resolve("cluster.yaml"));
    try (StoreRig rig = new StoreRig(folder, groups, 3 * groups, ProductJar.path().toString());
        TraceClient client = new TraceClient(rig.cluster())) {
      rig.start(rig.stores());
      TraceLoad load = new TraceLoad(viewers);
      if (!filled) {
        upload(rig, load);
      }
      boolean right = filled || wipe || readBack(rig, client, load, 2);
      if (export) {
        Path to = Objects.requireNonNullElse(exportTo, folder).resolve("export");
        long startNs = System.nanoTime();
        Export done = Export.write(client.readAll(), to);
        System.out.printf(
            "export: %d chunks in %d files, %.1f s%n",
            done.chunks(), done.viewings(), secondsSince(startNs));
        right &= done.chunks() == chunks && done.gaps().isEmpty();
        Folders.delete(to);
      }
      if (wipe) {
        restart(rig, false);
        restart(rig, true);
        right &= readBack(rig, client, load, 3);
      }
      if (delete) {
        purge(rig, "a viewer", () -> client.delete(new DeleteRequest("v0", null)));
        purge(rig, "a tenth", () -> client.deleteShow(TraceLoad.show(1).toString()));
      }
      return right ? 0 : 1;
    } finally {
      if (kept == null) {
        Folders.delete(folder);
      }
    }
  }

  private void upload(StoreRig rig, TraceLoad load) throws InterruptedException {
    double cpuBeforeS = rig.cpuSeconds();
    long startNs = System.nanoTime();
    load.upload(rig, chunks, rate, 9_000 * groups);
    double seconds = secondsSince(startNs);
    System.out.printf(
        "upload: %.0f chunks/s for %.1f s; saved in p50 %d, p99 %d, max %d ms; %d retries; %.2f cores a store%n",
        chunks / seconds,
        seconds,
        load.savedMs.getValueAtPercentile(50),
        load.savedMs.getValueAtPercentile(99),
        load.savedMs.getMaxValue(),
        load.retries.get(),
        (rig.cpuSeconds() - cpuBeforeS) / seconds / rig.stores().size());
  }

  private boolean readBack(StoreRig rig, TraceClient client, TraceLoad load, int wanted) {
    AtomicIntegerArray copies = new AtomicIntegerArray(chunks);
    rig.stores().parallelStream()
        .forEach(
            store -> {
              try {
                client.readStore(
                    store, held -> load.indexOf(held).ifPresent(copies::incrementAndGet));
              } catch (IOException e) {
                System.out.println("read back: " + e.getMessage());
              }
            });
    long lacking = IntStream.range(0, chunks).filter(index -> copies.get(index) < wanted).count();
    System.out.printf("read back: %d of %d chunks lack %d true copies%n", lacking, chunks, wanted);
    return lacking == 0;
  }

  private interface Delete {
    long run() throws IOException;
  }

  private static void purge(StoreRig rig, String what, Delete delete)
      throws IOException, InterruptedException {
    long startNs = System.nanoTime();
    long erased = delete.run();
    double deleteS = secondsSince(startNs);
    // The third store of a group has the tombstone a moment later.
    Thread.sleep(1_000);
    try (OperatorClient operator = new OperatorClient(rig.cluster(), Duration.ofSeconds(10))) {
      for (String store : rig.stores()) {
        while (operator
                .get(store, NodeStatus.PATH, JsonNode.class)
                .findValue("unpurged_deletes")
                .asInt()
            > 0) {
          Thread.sleep(100);
        }
      }
    }
    System.out.printf(
        "delete of %s: %d chunks in %.2f s; off every disk after %.1f s%n",
        what, erased, deleteS, secondsSince(startNs));
  }

  private static void restart(StoreRig rig, boolean empty)
      throws IOException, InterruptedException {
    String store = rig.stores().getFirst();
    rig.kill(store);
    Path disk = rig.cluster().dataFolder(store);
    long bytes;
    try (Stream<Path> files = Files.list(disk)) {
      bytes = files.mapToLong(file -> file.toFile().length()).sum();
    }
    if (empty) {
      Folders.delete(disk);
    }
    long startNs = System.nanoTime();
    rig.start(List.of(store));
    System.out.printf(
        "restart %s its %d MB: caught up in %.1f s%n",
        empty ? "without" : "with", bytes / 1_000_000, secondsSince(startNs));
  }

  private static double secondsSince(long startNs) {
    return (System.nanoTime() - startNs) / 1e9;
  }
}
