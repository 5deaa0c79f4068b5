package com.lumendome.bench.disk;

import com.lumendome.edge.cache.CacheFolder;
import com.lumendome.edge.cache.machine.port.Pieces;
import com.lumendome.edge.cache.machine.port.SegmentKey;
import com.lumendome.edge.cache.machine.port.Wanted;
import com.lumendome.media.Bitrates;
import com.lumendome.media.Bytes;
import com.lumendome.media.Digest;
import com.lumendome.media.Grid;
import com.lumendome.media.Payload;
import com.lumendome.media.SegmentIndex;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * Reads a cache's folder as lone viewers do, through the edge's own code, which checks every piece.
 * A pass visits each segment once. Before a cold pass the files leave the page cache, as if the
 * disk were far larger than the memory.
 */
@Command(name = "disk-reads", description = "Times an edge's reads from its disk cache.")
public final class DiskSpeed implements Callable<Integer> {
  private static final double TEN_GBPS = 1.25e9;

  @Parameters(paramLabel = "FOLDER", description = "On the disk to measure. Its files are kept.")
  private Path root = Path.of("");

  @Option(names = "--gb", description = "How much to write there.")
  private int gigabytes = 12;

  @Option(names = "--threads", split = ",", description = "A row for each.")
  private List<Integer> threadCounts = List.of(4, 16, 64);

  @Option(names = "--seconds", description = "Of reading, for each row.")
  private int seconds = 4;

  private final LongAdder sentBytes = new LongAdder();
  private final ThreadLocal<ByteBuffer> burst =
      ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(1 << 20));

  @Override
  public Integer call() throws Exception {
    CacheFolder folder = new CacheFolder(root);
    List<Callable<Void>> visits = new ArrayList<>();
    for (int segment = 0;
        segment < gigabytes * 1e9 / Bitrates.FULL_SIZE.segmentBytes();
        segment++) {
      SegmentKey key = new SegmentKey(Digest.ZERO, segment);
      try {
        folder.readHead(key, false);
      } catch (NoSuchFileException missing) {
        write(folder, key);
      }
      visits.add(() -> visit(folder, key));
    }
    Collections.shuffle(visits);
    System.out.println(
        "| From | Threads | Gbps | Cores for 10 Gbps | Device bytes for each sent |");
    System.out.println("|---|---|---|---|---|");
    measure(visits, threadCounts.getFirst(), false); // for the compiler
    for (boolean cold : List.of(false, true)) {
      for (int threads : threadCounts) {
        System.out.println(measure(visits, threads, cold));
      }
    }
    return 0;
  }

  private String measure(List<Callable<Void>> visits, int threads, boolean cold) throws Exception {
    if (!cold) {
      forEachExtent("cat \"$f\"");
    }
    sentBytes.reset();
    long wallNs = 0;
    long cpuNs = 0;
    long deviceBytes = -deviceBytes();
    try (ExecutorService readers = Executors.newFixedThreadPool(threads)) {
      while (wallNs < seconds * 1e9) {
        if (cold) {
          forEachExtent("sync \"$f\"; dd if=\"$f\" iflag=nocache count=0 status=none");
        }
        cpuNs -= cpuNs();
        wallNs -= System.nanoTime();
        for (Future<Void> visit : readers.invokeAll(visits)) {
          visit.get();
        }
        wallNs += System.nanoTime();
        cpuNs += cpuNs();
      }
    }
    double bytes = sentBytes.doubleValue();
    return "| %s | %d | %.1f | %.2f | %.2f |"
        .formatted(
            cold ? "the disk" : "the page cache",
            threads,
            bytes * 8 / wallNs,
            cpuNs / 1e9 * TEN_GBPS / bytes,
            (deviceBytes + deviceBytes()) / bytes);
  }

  private @Nullable Void visit(CacheFolder folder, SegmentKey key) throws IOException {
    SegmentIndex index = folder.readHead(key, false).index();
    ThreadLocalRandom random = ThreadLocalRandom.current();
    List<Pieces> bursts = LoneViewer.bursts(random.nextInt(3), random.nextInt(Grid.COLUMNS));
    bursts.addFirst(Pieces.BASE_LAYER);
    for (Pieces pieces : bursts) {
      ByteBuffer[] into = new ByteBuffer[pieces.numbers().length];
      int at = 0;
      for (int i = 0; i < into.length; at += into[i++].remaining()) {
        into[i] = burst.get().slice(at, Pieces.size(index, pieces.numbers()[i]));
      }
      folder.read(new Wanted.Tiles(key.show(), key.segment(), index, pieces), into);
      sentBytes.add(at);
    }
    return null;
  }

  private static void write(CacheFolder folder, SegmentKey key) throws IOException {
    SplittableRandom random = new SplittableRandom(key.segment());
    List<SegmentIndex.Entry> entries = new ArrayList<>();
    List<Payload> tiles = new ArrayList<>();
    for (int i = 0; i < Grid.LEVELS * Grid.TILES; i++) {
      double size = Grid.sphereBytes(i / Grid.TILES) * random.nextDouble(0.5, 1.5) / Grid.TILES;
      byte[] tile = new byte[(int) size];
      random.nextBytes(tile);
      entries.add(new SegmentIndex.Entry(tile.length, 30, Digest.of(tile)));
      tiles.add(new Bytes(ByteBuffer.wrap(tile)));
    }
    List<Payload> pieces = new ArrayList<>(tiles.subList(Grid.TILES, tiles.size()));
    pieces.addFirst(tiles.getFirst().followedBy(tiles.subList(1, Grid.TILES)));
    folder.write(
        new Wanted.Tiles(key.show(), key.segment(), new SegmentIndex(entries), Pieces.ALL), pieces);
  }

  private void forEachExtent(String command) throws IOException, InterruptedException {
    String script = "for f in \"$0\"/*; do " + command + "; done";
    ProcessBuilder shell =
        new ProcessBuilder("sh", "-ec", script, root.resolve(Digest.ZERO.toString()).toString());
    if (shell.inheritIO().redirectOutput(ProcessBuilder.Redirect.DISCARD).start().waitFor() != 0) {
      throw new IOException(command + " failed");
    }
  }

  private static long cpuNs() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }

  private static long deviceBytes() throws IOException {
    String counters = Files.readString(Path.of("/proc/self/io"));
    return Long.parseLong(counters.replaceFirst("(?s).*\nread_bytes: ([0-9]+).*", "$1"));
  }
}
