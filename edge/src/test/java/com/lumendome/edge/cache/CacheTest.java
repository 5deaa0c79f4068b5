package com.lumendome.edge.cache;

import static com.lumendome.edge.cache.FakeSource.HONEST;
import static com.lumendome.edge.cache.FakeSource.SILENT;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.edge.cache.FakeSource.Manner;
import com.lumendome.edge.site.Library.Show;
import com.lumendome.media.Digest;
import com.lumendome.media.Payload;
import com.lumendome.media.SegmentIndex;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class CacheTest {
  private static final TestShow SHOW = new TestShow(1, 100);
  private static final long AMPLE = 1 << 30;

  /** So that no slow machine sets off a second fetch in a test that counts them. */
  private static final Duration ENDLESS = Duration.ofMinutes(1);

  @TempDir Path folder;

  private final FakeSource origin1 = new FakeSource(SHOW);
  private final FakeSource origin2 = new FakeSource(SHOW);
  private final FakeSource neighbor = new FakeSource(SHOW);
  private final List<Cache> caches = new ArrayList<>();
  private final Set<String> truthful = ConcurrentHashMap.newKeySet();
  private MeterRegistry meters;
  private Cache cache;

  @AfterEach
  void close() {
    caches.forEach(Cache::close);
  }

  @Test
  void aCrowdThatWantsOneColdPackCostsOneFetch() throws IOException {
    Show show = start(ENDLESS, AMPLE, AMPLE);
    CompletableFuture<Void> gate = new CompletableFuture<>();
    // As a neighbor, since the site's own miss of an index would fetch the base layer too.
    cache.index(SHOW.id, 7).join();
    bothOrigins((_, bytes) -> gate.thenApply(_ -> bytes));
    CompletableFuture<byte[]> leaves = cache.pack(SHOW.id, 7, 0, 0, 100);
    CompletableFuture<byte[]> stays = cache.pack(SHOW.id, 7, 0, 50, 400);
    for (int viewer = 0; viewer < 1_600; viewer++) {
      assertThat(show.base(7)).isNull();
    }
    await().until(() -> !fromOrigins("7/0.pack").isEmpty());

    leaves.cancel(true);
    gate.complete(null);

    assertBase(show, 7);
    assertThat(stays.join()).isEqualTo(Arrays.copyOfRange(SHOW.files.get("7/0.pack"), 50, 400));
    assertThat(fromOrigins("7/0.pack")).hasSize(1);
  }

  @Test
  void aCrowdThatWantsOneColdSegmentCostsOneIndexAndOnePack() throws IOException {
    Show show = start(ENDLESS, AMPLE, AMPLE);
    CompletableFuture<Void> gate = new CompletableFuture<>();
    bothOrigins((_, bytes) -> gate.thenApply(_ -> bytes));
    for (int viewer = 0; viewer < 1_600; viewer++) {
      assertThat(show.base(7)).isNull();
    }

    gate.complete(null);

    assertBase(show, 7);
    assertThat(fromOrigins("7/index")).hasSize(1);
    assertThat(fromOrigins("7/0.pack")).hasSize(1);
  }

  @Test
  void aLoneViewerCostsOnlyTheTilesThatTheSiteExpects() throws IOException {
    Show show = start(ENDLESS, AMPLE, AMPLE);
    SegmentIndex index = soon(() -> show.index(3));

    List.of(30, 31, 32, 71).forEach(tile -> show.expect(3, tile, 4));
    show.expect(3, 0, 5);

    await().until(() -> fetchedBytes("3/4.pack") == 530 + 531 + 532 + 571);
    await().until(() -> fetchedBytes("3/5.pack") == index.size(0, 5));
    List.of(30, 31, 32, 71).forEach(tile -> assertTile(show, 3, tile, 4));
    assertTile(show, 3, 0, 5);
    assertThat(fetchedBytes("3/4.pack")).isEqualTo(530 + 531 + 532 + 571);
  }

  static Stream<Named<Manner>> lies() {
    TestShow republished = new TestShow(2, 8);
    return Stream.of(
        Named.of("closes halfway", (_, _) -> failedFuture(new IOException("closed at byte 500"))),
        Named.of("ends early", (_, b) -> completedFuture(Arrays.copyOf(b, b.length / 2))),
        Named.of(
            "flips a bit",
            (_, bytes) -> {
              bytes[bytes.length - 1] ^= 1;
              return completedFuture(bytes);
            }),
        Named.of(
            "gives segment 6 for segment 7",
            (part, _) -> {
              String other =
                  part.path().startsWith("7") ? part.path().replace("7", "6") : "6/index";
              return completedFuture(
                  FakeSource.bytes(SHOW, new Part(SHOW.id, other, part.ranges())));
            }),
        Named.of(
            "gives another show of the same title",
            (part, _) -> completedFuture(FakeSource.bytes(republished, part))));
  }

  @ParameterizedTest
  @MethodSource("lies")
  void nothingWrongIsCachedAndTheRetryIsRight(Manner lie) throws IOException {
    open(ENDLESS, AMPLE, AMPLE);
    Show show = refusesThenGets(lie, "manifest", () -> cache.show(SHOW.id));
    SegmentIndex index = refusesThenGets(lie, "7/index", () -> show.index(7));
    Payload base = refusesThenGets(lie, "7/0.pack", () -> show.base(7));
    Payload tile = refusesThenGets(lie, "7/3.pack", () -> show.tile(7, 64, 3));

    assertThat(show.catalog().manifest().id()).isEqualTo(SHOW.id);
    assertThat(index.digest()).isEqualTo(SHOW.indexes.get(7).digest());
    assertThat(base.digest()).isEqualTo(Digest.of(SHOW.files.get("7/0.pack")));
    assertThat(tile.digest()).isEqualTo(SHOW.indexes.get(7).tileDigest(64, 3));
  }

  @Test
  void aWrongCatalogIsRefused() throws IOException {
    open(ENDLESS, AMPLE, AMPLE);
    Manner lie =
        (part, b) ->
            completedFuture(FakeSource.file(part).equals("catalog") ? new byte[b.length] : b);

    Show show = refusesThenGets(lie, "catalog", () -> cache.show(SHOW.id));

    assertThat(show.catalog().encode()).isEqualTo(SHOW.files.get("catalog"));
  }

  @Test
  void aWarmedShowOutlastsARestartAndEverySource() throws IOException {
    start(ENDLESS, AMPLE, AMPLE);
    cache.warm(SHOW.id, 5).join();
    cache.close();
    everySource(SILENT);

    Show show = start(ENDLESS, AMPLE, AMPLE);

    assertBase(show, 5);
    for (int tile = 0; tile < 72; tile++) {
      assertTile(show, 5, tile, 1 + tile % 5);
    }
  }

  @Test
  void filesThatRotOnDiskAreFetchedAgainAndMended() throws IOException {
    start(ENDLESS, AMPLE, AMPLE);
    for (int segment = 0; segment < 4; segment++) {
      cache.warm(SHOW.id, segment).join();
    }
    cache.close();
    rot("manifest", 0, 1);
    rot("catalog", 40, 41);
    rot("0.segment", 100, 101);
    rot("1.segment", SegmentIndex.BYTES, SegmentFile.HEAD_BYTES);
    rot("2.segment", SegmentFile.HEAD_BYTES, Integer.MAX_VALUE);
    Files.write(folder.resolve(SHOW.id + "/3.segment"), new byte[10]);

    for (Manner sources : List.of(HONEST, SILENT)) {
      everySource(sources);
      Show show = start(ENDLESS, AMPLE, AMPLE);
      for (int segment = 0; segment < 4; segment++) {
        assertBase(show, segment);
        assertTile(show, segment, 70, 5);
      }
      cache.close();
    }
  }

  @Test
  void aDeadOriginCostsOneTimeoutInAllAndIsUsedAgainWhenItIsBack() throws IOException {
    Show show = start(CacheLimits.PATIENCE, AMPLE, AMPLE);
    origin1.manner = SILENT;
    origin1.asked.clear();
    long startNanos = System.nanoTime();

    for (int segment = 0; segment < 40; segment++) {
      assertBase(show, segment);
    }

    long probes = Duration.ofNanos(System.nanoTime() - startNanos).toSeconds();
    assertThat(origin1.asked).hasSizeBetween(1, 1 + (int) probes);
    origin1.manner = HONEST;
    int[] next = {0};
    await()
        .until(
            () -> {
              show.tile(next[0] / 72 % 40, next[0]++ % 72, 1);
              return meters.get("lumen.cache.source.down").tag("source", "o1").gauge().value() == 0;
            });
  }

  @Test
  void aNeighborStandsInForBothOrigins() throws IOException {
    bothOrigins(SILENT);

    Show show = start(CacheLimits.PATIENCE, AMPLE, AMPLE);

    assertBase(show, 50);
    assertThat(neighbor.askedFor("50/0.pack")).hasSize(1);
  }

  @Test
  void aNeighborsRequestIsNeverPassedToANeighbor() throws IOException {
    start(ENDLESS, AMPLE, AMPLE);
    bothOrigins((_, _) -> failedFuture(new IOException("no route")));

    assertThat(cache.index(SHOW.id, 9))
        .failsWithin(Duration.ofSeconds(20))
        .withThrowableThat()
        .withMessageContaining("no route");
    assertThat(neighbor.asked).isEmpty();
  }

  @Test
  void aShowIsUnknownOnlyIfEveryOriginSaysSo() throws IOException {
    open(ENDLESS, AMPLE, AMPLE);
    origin1.manner = (_, _) -> failedFuture(Refusal.missing("wiped"));
    origin2.manner = (_, _) -> failedFuture(new IOException("down"));
    neighbor.manner = origin1.manner;

    await().until(() -> cache.show(SHOW.id) == null && origin2.asked.size() > 1);
    await().until(() -> cache.show(Digest.ZERO) == null && cache.unknown(Digest.ZERO));

    assertThat(cache.unknown(SHOW.id)).isFalse();
  }

  @Test
  void theBaseLayerIsKeptFarAheadAndACrowdGetsEveryLevel() throws IOException {
    Show show = start(ENDLESS, AMPLE, AMPLE);
    for (int viewer = 1; viewer < ReadAhead.CROWD; viewer++) {
      show.playing(10);
    }
    int last = 10 + ReadAhead.BASE_SEGMENTS;
    await().until(() -> !fromOrigins(last + "/0.pack").isEmpty());
    assertThat(fromOrigins("11/5.pack")).isEmpty();

    show.playing(10);

    await().until(() -> fetchedBytes("12/5.pack") == SHOW.files.get("12/5.pack").length);
    assertThat(fromOrigins((last + 1) + "/index")).isEmpty();
    assertBase(show, last);
  }

  @Test
  void aFewViewersWithLargeSharesAreACrowd() throws IOException {
    Show show = start(ENDLESS, AMPLE, AMPLE);
    cache.useShare(() -> Pieces.usualBytes(0.01) / 8);
    for (int viewer = 1; viewer < 8; viewer++) {
      show.playing(10);
    }
    await().until(() -> !fromOrigins("30/0.pack").isEmpty());
    assertThat(fromOrigins("10/5.pack")).isEmpty();

    show.playing(10);

    await().until(() -> fetchedBytes("13/5.pack") == SHOW.files.get("13/5.pack").length);
  }

  @Test
  void sharpTilesThatHangDoNotHoldUpTheBaseLayer() throws IOException {
    Show show = start(ENDLESS, AMPLE, AMPLE);
    bothOrigins(
        (part, b) -> (FakeSource.file(part).endsWith("5.pack") ? SILENT : HONEST).apply(part, b));
    for (int i = 0; i < 200; i++) {
      int segment = i / 4;
      soon(() -> show.index(segment));
      assertThat(show.tile(segment, i % 4, 5)).isNull();
      int asked = Math.min(i + 1, 96);
      await().until(() -> sharpFetches() == asked);
    }

    assertBase(show, 60);
    assertThat(sharpFetches()).isEqualTo(96);
  }

  @Test
  void memoryAndDiskStayWithinTheirLimits() throws IOException {
    Path stranger = Files.writeString(folder.resolve("notes.txt"), "not the cache's");
    Show show = start(ENDLESS, 1_000_000, 1_500_000);

    for (int segment = 0; segment < 30; segment++) {
      cache.warm(SHOW.id, segment).join();
      assertThat(meters.get("lumen.cache.memory.bytes").gauge().value()).isLessThan(1_000_001);
    }

    assertTile(show, 0, 5, 5);
    assertTile(show, 29, 5, 5);
    cache.close();
    try (Stream<Path> files = Files.walk(folder)) {
      assertThat(files.filter(Files::isRegularFile).mapToLong(f -> f.toFile().length()).sum())
          .isBetween(1_000_000L, 1_500_000L);
    }
    assertThat(stranger).exists();
    assertThat(folder.resolve(SHOW.id + "/manifest")).exists();
  }

  @Test
  void sharpTilesCannotFlushTheBaseLayerOffASmallDisk() throws IOException {
    Show show = start(ENDLESS, AMPLE, 2_000_000);
    assertBase(show, 99);
    for (int segment = 0; segment < 20; segment++) {
      for (int level = 1; level < 6; level++) {
        cache.pack(SHOW.id, segment, level, 0, SHOW.indexes.getFirst().packBytes(level)).join();
      }
    }
    cache.close();
    everySource(SILENT);

    assertBase(start(ENDLESS, AMPLE, 2_000_000), 99);
  }

  @Test
  void aDiskThatCannotBeWrittenCostsOnlyWarming() throws IOException {
    Files.writeString(folder.resolve(SHOW.id.toString()), "in the way");

    Show show = start(ENDLESS, AMPLE, AMPLE);

    assertBase(show, 0);
    assertThat(cache.warm(SHOW.id, 0))
        .failsWithin(Duration.ofSeconds(20))
        .withThrowableThat()
        .withMessageContaining("cannot write to the disk cache");
  }

  private void open(Duration patience, long memoryBytes, long diskBytes) throws IOException {
    meters = new SimpleMeterRegistry();
    cache =
        new Cache(
            folder,
            new CacheLimits(memoryBytes, memoryBytes / 4, diskBytes, patience),
            Runnable::run,
            meters);
    cache.useSources(Map.of("o1", origin1, "o2", origin2), Map.of("s2", neighbor));
    caches.add(cache);
  }

  private Show start(Duration patience, long memoryBytes, long diskBytes) throws IOException {
    open(patience, memoryBytes, diskBytes);
    return soon(() -> cache.show(SHOW.id));
  }

  /**
   * Every source lies until the last of them has been asked twice for a file; then not about that
   * file.
   */
  private <T> T refusesThenGets(Manner lie, String file, Callable<T> lookup) {
    everySource(
        (part, bytes) ->
            (truthful.contains(FakeSource.file(part)) ? HONEST : lie).apply(part, bytes));
    await()
        .until(
            () -> {
              assertThat(lookup.call()).isNull();
              return neighbor.askedFor(file).size() > 1;
            });
    truthful.addAll(List.of(file, "catalog"));
    return soon(lookup);
  }

  private void bothOrigins(Manner manner) {
    origin1.manner = manner;
    origin2.manner = manner;
  }

  private void everySource(Manner manner) {
    bothOrigins(manner);
    neighbor.manner = manner;
  }

  private List<Integer> fromOrigins(String file) {
    return Stream.of(origin1, origin2).flatMap(origin -> origin.askedFor(file).stream()).toList();
  }

  private long sharpFetches() {
    return Stream.concat(origin1.asked.stream(), origin2.asked.stream())
        .filter(part -> FakeSource.file(part).endsWith("5.pack"))
        .count();
  }

  private int fetchedBytes(String file) {
    return fromOrigins(file).stream().mapToInt(Integer::intValue).sum();
  }

  private void rot(String name, int from, int until) throws IOException {
    Path file = folder.resolve(SHOW.id + "/" + name);
    byte[] bytes = Files.readAllBytes(file);
    for (int i = from; i < Math.min(until, bytes.length); i++) {
      bytes[i] ^= (byte) (i % 7 == 0 ? 0x80 : 0x01);
    }
    Files.write(file, bytes);
  }

  private static void assertBase(Show show, int segment) {
    assertThat(soon(() -> show.base(segment)).digest())
        .isEqualTo(Digest.of(SHOW.files.get(segment + "/0.pack")));
  }

  private static void assertTile(Show show, int segment, int tile, int level) {
    assertThat(soon(() -> show.tile(segment, tile, level)).digest())
        .isEqualTo(SHOW.indexes.get(segment).tileDigest(tile, level));
  }

  /** Asks as the site does: again and again, until it is there. */
  private static <T> T soon(Callable<T> lookup) {
    return await().until(lookup, Objects::nonNull);
  }

  private static ConditionFactory await() {
    return Awaitility.await()
        .pollInSameThread()
        .pollDelay(Duration.ZERO)
        .pollInterval(Duration.ofMillis(2))
        .atMost(Duration.ofSeconds(20));
  }
}
