package com.lumendome.bench.waits;

import static com.lumendome.bench.waits.Stopwatch.require;
import static com.lumendome.node.ops.Table.cell;

import com.lumendome.bench.load.ProductJar;
import com.lumendome.bench.load.TraceLoad;
import com.lumendome.bench.waits.Stopwatch.Lap;
import com.lumendome.host.files.Folders;
import com.lumendome.lab.heads.TraceSource;
import com.lumendome.lab.run.os.Usage;
import com.lumendome.lab.stores.StoreRig;
import com.lumendome.media.Trace;
import com.lumendome.media.TraceChunk;
import com.lumendome.traces.operator.Backup;
import com.lumendome.traces.operator.MergedRead;
import com.lumendome.traces.operator.TraceClient;
import com.lumendome.traces.wire.Entry.Chunk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Fills a group of real stores, then times the operator's commands, and the start of a store that
 * was killed.
 */
record SavedTraces(Stopwatch watch, StoreRig rig, TraceLoad load, int viewers) {
  private static final int VIEWERS = 4_000;

  /** About two minutes of watching. */
  private static final int CHUNKS_A_VIEWER = 25;

  private static final int IN_FLIGHT = 9_000;

  static void time(Stopwatch watch, Path folder, int scale) throws Exception {
    int viewers = VIEWERS * scale;
    try (StoreRig rig = new StoreRig(folder, 1, 3, ProductJar.path().toString())) {
      SavedTraces saved = new SavedTraces(watch, rig, new TraceLoad(viewers), viewers);
      rig.start(rig.stores());
      saved.load.upload(rig, saved.chunks(), 0, IN_FLIGHT);
      String input = cell("%,d chunks", saved.chunks()) + cell(" of %,d viewers", viewers);
      watch.repeat("`traces export`", input, () -> saved.export(folder.resolve("export")));
      watch.repeat("A trace store is ready", input, saved::restart);
      Path backup = folder.resolve("backup");
      watch.repeat("`traces backup`", input, () -> saved.backUp(backup));
      watch.repeat("`traces restore`, onto empty stores", input, () -> saved.restore(backup));
      Stopwatch.print(
          "`traces delete --show`, with a store paused",
          input,
          List.of(saved.deleteShowBesideAPausedStore()));
      Stopwatch.print(
          "Expiry, from its time until the stores are empty", input, List.of(saved.expire()));
    }
  }

  private int chunks() {
    return viewers * CHUNKS_A_VIEWER;
  }

  private Lap export(Path out) throws IOException, InterruptedException {
    Lap lap = watch.lumen("traces", "export", rig.clusterFile(), "--out", out).lap();
    require(
        IntStream.range(0, viewers).parallel().allMatch(viewer -> isExported(viewer, out)),
        "an exported trace is not the one that was uploaded");
    Folders.delete(out);
    return lap;
  }

  private boolean isExported(int viewer, Path out) {
    List<TraceChunk> sent =
        IntStream.range(0, CHUNKS_A_VIEWER)
            .mapToObj(number -> TraceChunk.decode(load.chunk(number * viewers + viewer).bytes()))
            .toList();
    Chunk first = load.chunk(viewer);
    String viewing = HexFormat.of().toHexDigits(sent.getFirst().viewing());
    Path file = out.resolve(first.show() + "/" + first.viewer() + "-" + viewing + ".csv");
    return new TraceSource.File(file).load().samples().equals(Trace.ofChunks(sent).samples());
  }

  private Lap restart() throws IOException, InterruptedException {
    String store = rig.stores().getFirst();
    rig.kill(store);
    long startNs = System.nanoTime();
    rig.start(List.of(store));
    Lap lap = Lap.since(startNs, Usage.of(rig.process(store).toHandle()).orElseThrow());
    requireAllAt(store);
    return lap;
  }

  private Lap backUp(Path out) throws IOException, InterruptedException {
    Folders.delete(out);
    Lap lap = watch.lumen("traces", "backup", rig.clusterFile(), "--out", out).lap();
    require(Backup.open(out).summary().chunks() == chunks(), "the backup lacks chunks");
    return lap;
  }

  private Lap restore(Path backup) throws IOException, InterruptedException {
    for (String store : rig.stores()) {
      rig.kill(store);
      Folders.delete(rig.cluster().dataFolder(store));
    }
    rig.start(rig.stores());
    Lap lap = watch.lumen("traces", "restore", rig.clusterFile(), backup).lap();
    require(heldByAny() == chunks(), "the restore lacks chunks");
    return lap;
  }

  private Lap deleteShowBesideAPausedStore() throws IOException, InterruptedException {
    signalFirstStore("STOP");
    Lap lap =
        watch.lumen("traces", "delete", rig.clusterFile(), "--show", load.chunk(0).show()).lap();
    signalFirstStore("CONT");
    require(
        heldByAny() == chunks() - chunks() / TraceLoad.SHOWS,
        "the delete did not take just its show");
    return lap;
  }

  private void signalFirstStore(String signal) throws IOException, InterruptedException {
    new ProcessBuilder(
            "sh", "-c", "kill -" + signal + " " + rig.process(rig.stores().getFirst()).pid())
        .start()
        .waitFor();
  }

  private Lap expire() throws IOException, InterruptedException {
    // That is 8.64 s.
    Files.writeString(
        rig.clusterFile(), "keep_traces_days: 0.0001\n" + Files.readString(rig.clusterFile()));
    long dueNs = System.nanoTime() + 8_640_000_000L;
    try (TraceClient client = new TraceClient(rig.cluster())) {
      while (client.readAll().next() != null) {
        Thread.sleep(250);
      }
    }
    return Lap.since(dueNs, null);
  }

  private int heldByAny() throws IOException {
    BitSet held = new BitSet();
    try (TraceClient client = new TraceClient(rig.cluster())) {
      MergedRead read = client.readAll();
      for (Chunk chunk; (chunk = read.next()) != null; ) {
        load.indexOf(chunk).ifPresent(held::set);
      }
    }
    return held.cardinality();
  }

  private void requireAllAt(String store) throws IOException {
    BitSet held = new BitSet();
    try (TraceClient client = new TraceClient(rig.cluster())) {
      client.readStore(store, chunk -> load.indexOf(chunk).ifPresent(held::set));
    }
    require(held.cardinality() == chunks(), store + " is ready, but lacks chunks");
  }
}
