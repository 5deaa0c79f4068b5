package com.lumendome.bench;

import com.lumendome.bench.disk.LoneViewer;
import com.lumendome.bench.load.ProductJar;
import com.lumendome.bench.nginx.LocalBucket;
import com.lumendome.config.ClusterFile;
import com.lumendome.config.Role;
import com.lumendome.edge.cache.machine.port.Pieces;
import com.lumendome.host.files.Folders;
import com.lumendome.keys.LocalCluster;
import com.lumendome.media.Digest;
import com.lumendome.media.Grid;
import com.lumendome.media.SegmentIndex;
import com.lumendome.node.Node;
import com.lumendome.origin.publishing.Publisher;
import com.lumendome.origin.storage.FolderStorage;
import com.lumendome.transport.client.OperatorClient;
import com.lumendome.transport.http.Bundle;
import com.lumendome.transport.pacing.Urgency;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Fetches single tiles, lone viewers' views and whole packs from a real origin, over TLS, and
 * checks every tile.
 */
@Command(name = "origin", description = "Finds how fast one origin serves tiles and packs.")
final class OriginFetches implements Callable<Integer> {
  private static final int SEGMENTS = 20;
  private static final int PATIENCE_MS = 10_000;

  @Option(names = "--seconds", description = "For each measure, after as long to warm up.")
  int seconds = 5;

  @Option(names = "--at-once", description = "Requests under way.")
  int atOnce = 32;

  @Option(names = "--minio", description = "The show is in a MinIO bucket, and not in a folder.")
  boolean minio;

  @Option(names = "--only", split = ",", description = "Of tiles, bundled, views and packs.")
  List<String> only = List.of("tiles", "bundled", "views", "packs");

  private final List<SegmentIndex> indexes = new ArrayList<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    Path folder = Files.createTempDirectory("lumen-origin");
    Path file = folder.resolve("cluster.yaml");
    ClusterFile cluster = LocalCluster.create(file, 1);
    Digest show =
        new Publisher(cluster.settings().shows()).publish("bench", 1, SEGMENTS, 1, _ -> {}).id();
    for (int segment = 0; segment < SEGMENTS; segment++) {
      indexes.add(new FolderStorage(cluster.settings().shows()).folder(show).readIndex(segment));
    }
    LocalBucket bucket = minio ? moveToBucket(cluster, file, show) : null;
    Process origin =
        new ProcessBuilder(ProductJar.nodeCommand(cluster, file, "origin1"))
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    // In an origin's role, the client has a network thread for each core.
    try (bucket;
        Node client = new Node(file, "origin2", Role.ORIGIN);
        OperatorClient operator = new OperatorClient(cluster, Duration.ofSeconds(5))) {
      while (origin.isAlive() && !operator.isReady("origin1")) {
        Thread.sleep(200);
      }
      report("tiles", () -> fetch(client, show, 1), origin);
      report("bundled", () -> fetchTiles(client, show), origin);
      report("views", () -> fetchView(client, show), origin);
      report("packs", () -> fetch(client, show, Grid.TILES), origin);
    } finally {
      origin.destroyForcibly();
      Folders.delete(folder);
    }
    return 0;
  }

  /** MinIO's key goes into the cluster's own keys folder. */
  private static LocalBucket moveToBucket(ClusterFile cluster, Path file, Digest show)
      throws IOException {
    int port = LocalCluster.freePorts(1);
    LocalBucket bucket = new LocalBucket(file.resolveSibling(""), port);
    bucket.fill(cluster.settings().shows().resolve(show.toString()));
    String line =
        "s3: {endpoint: 'http://127.0.0.1:%d', region: us-east-1, bucket: shows}".formatted(port);
    Files.writeString(
        file, Files.readString(file).replaceFirst("(?m)^shows: .*", "") + "\n" + line);
    return bucket;
  }

  private void report(String what, IntSupplier fetch, Process origin) {
    if (only.contains(what)) {
      measure(fetch, origin);
      System.out.println(what + ": " + measure(fetch, origin));
    }
  }

  private int fetchView(Node client, Digest show) {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    int segment = random.nextInt(SEGMENTS);
    SegmentIndex index = indexes.get(segment);
    List<Integer> pieces =
        LoneViewer.bursts(random.nextInt(3), random.nextInt(Grid.COLUMNS)).stream()
            .flatMapToInt(burst -> IntStream.of(burst.numbers()))
            .sorted()
            .boxed()
            .toList();
    String path =
        pieces.stream()
            .map(
                it ->
                    Pieces.level(it)
                        + ":"
                        + Pieces.offset(index, it)
                        + ":"
                        + Pieces.size(index, it))
            .collect(
                Collectors.joining(",", "/v1/shows/" + show + "/" + segment + "/ranges?of=", ""));
    ByteBuffer body =
        client
            .client()
            .fetch("origin1", path, Urgency.unstated(true), PATIENCE_MS, ByteBuffer::allocate)
            .join();
    int at = 0;
    for (int piece : pieces) {
      check(body.slice(at, Pieces.size(index, piece)), Pieces.digest(index, piece), path);
      at += Pieces.size(index, piece);
    }
    return at;
  }

  /** As a busy site does, which has many single tiles under way. */
  private int fetchTiles(Node client, Digest show) {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    List<CompletableFuture<Integer>> checked = new ArrayList<>();
    for (int i = 0; i < Bundle.MOST_FETCHES; i++) {
      int segment = random.nextInt(SEGMENTS);
      int tile = random.nextInt(Grid.TILES);
      int level = random.nextInt(2, 4);
      SegmentIndex index = indexes.get(segment);
      int size = index.size(tile, level);
      String path =
          "/v1/shows/%s/%d/ranges?of=%d:%d:%d"
              .formatted(show, segment, level, index.offset(tile, level), size);
      checked.add(
          client
              .client()
              .fetch("origin1", path, Urgency.unstated(true), PATIENCE_MS, ByteBuffer::allocate)
              .thenApply(
                  body -> {
                    check(body, index.tileDigest(tile, level), path);
                    return size;
                  }));
    }
    return checked.stream().mapToInt(CompletableFuture::join).sum();
  }

  private static void check(ByteBuffer tile, Digest digest, String path) {
    if (!Digest.of(tile).equals(digest)) {
      throw new IllegalStateException("a wrong tile in " + path);
    }
  }

  private String measure(IntSupplier fetch, Process origin) {
    LongAdder bytes = new LongAdder();
    Duration cpuBefore = origin.info().totalCpuDuration().orElseThrow();
    long startNs = System.nanoTime();
    long requests =
        IntStream.range(0, atOnce)
            .boxed()
            .gather(
                Gatherers.mapConcurrent(
                    atOnce,
                    _ -> {
                      long count = 0;
                      for (; System.nanoTime() - startNs < seconds * 1_000_000_000L; count++) {
                        bytes.add(fetch.getAsInt());
                      }
                      return count;
                    }))
            .reduce(0L, Long::sum);
    double tookS = (System.nanoTime() - startNs) / 1e9;
    double cpuS = origin.info().totalCpuDuration().orElseThrow().minus(cpuBefore).toMillis() / 1e3;
    return "%.0f requests/s, %.2f Gbps, on %.2f cores of the origin"
        .formatted((double) requests / tookS, (double) bytes.sum() * 8 / 1e9 / tookS, cpuS / tookS);
  }

  private int fetch(Node client, Digest show, int tiles) {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    int segment = random.nextInt(SEGMENTS);
    int level = random.nextInt(1, Grid.LEVELS);
    int first = random.nextInt(Grid.TILES - tiles + 1);
    SegmentIndex index = indexes.get(segment);
    int start = index.offset(first, level);
    int length = tiles == 1 ? index.size(first, level) : index.packBytes(level);
    String path = "/v1/shows/" + show + "/" + segment + "/" + level + ".pack";
    byte[] body = client.client().get("origin1", path, start, length, PATIENCE_MS).join();
    for (int tile = first; tile < first + tiles; tile++) {
      ByteBuffer bytes =
          ByteBuffer.wrap(body, index.offset(tile, level) - start, index.size(tile, level));
      check(bytes, index.tileDigest(tile, level), path);
    }
    return length;
  }
}
