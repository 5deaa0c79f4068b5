package com.lumendome.edge.cache;

import static com.lumendome.edge.cache.FakeSource.HONEST;
import static com.lumendome.edge.cache.FakeSource.SILENT;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.edge.cache.FakeSource.Manner;
import com.lumendome.edge.cache.machine.peers.PeerRequest;
import com.lumendome.edge.cache.machine.port.Answer;
import com.lumendome.edge.cache.machine.port.CacheLimits;
import com.lumendome.edge.cache.machine.port.ExtentName;
import com.lumendome.edge.cache.machine.port.HealthPort;
import com.lumendome.edge.cache.machine.port.Pieces;
import com.lumendome.edge.site.session.TileSource.Show;
import com.lumendome.host.files.Folders;
import com.lumendome.media.Digest;
import com.lumendome.media.Grid;
import com.lumendome.media.Payload;
import com.lumendome.media.SegmentIndex;
import com.lumendome.transport.pacing.Urgency;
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
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The cache on its real threads and files. Its logic has its own tests, in virtual time. */
class CacheTest {
  private static final TestShow SHOW = new TestShow(1, 100);
  private static final long AMPLE = 1 << 30;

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

  static Stream<Named<Manner>> lies() {
    TestShow republished = new TestShow(2, 24);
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
              String other = part.path().contains("7") ? part.path().replace("7", "6") : "6/index";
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
    open(AMPLE, AMPLE);
    Show show = refusesThenGets(lie, "manifest", () -> cache.show(SHOW.id));
    truthful.addAll(List.of("7/0.pack", "17/index"));
    SegmentIndex index = refusesThenGets(lie, "7/index", () -> show.index(7));
    Payload base = refusesThenGets(lie, "17/0.pack", () -> show.base(17));
    Payload tile = refusesThenGets(lie, "7/3.pack", () -> show.tile(7, 64, 3));

    assertThat(show.catalog().manifest().id()).isEqualTo(SHOW.id);
    assertThat(index.digest()).isEqualTo(SHOW.indexes.get(7).digest());
    assertThat(base.digest()).isEqualTo(Digest.of(SHOW.files.get("17/0.pack")));
    assertThat(tile.digest()).isEqualTo(SHOW.indexes.get(7).tileDigest(64, 3));
  }

  @Test
  void aWrongCatalogIsRefused() throws IOException {
    open(AMPLE, AMPLE);
    Manner lie =
        (part, b) ->
            completedFuture(FakeSource.file(part).equals("catalog") ? new byte[b.length] : b);

    Show show = refusesThenGets(lie, "catalog", () -> cache.show(SHOW.id));

    assertThat(show.catalog().encode()).isEqualTo(SHOW.files.get("catalog"));
  }

  @Test
  void aWarmedShowOutlastsARestartAndEverySource() throws IOException {
    start(AMPLE, AMPLE);
    cache.warm(SHOW.id, 5).join();
    cache.close();
    everySource(SILENT);

    Show show = start(AMPLE, AMPLE);

    assertBase(show, 5);
    for (int tile = 0; tile < 72; tile++) {
      assertTile(show, 5, tile, 1 + tile % 5);
    }
  }

  @Test
  void filesThatRotOnDiskAreFetchedAgainAndMended() throws IOException {
    start(AMPLE, AMPLE);
    for (int segment = 0; segment < 100; segment += ExtentName.SEGMENTS) {
      cache.warm(SHOW.id, segment).join();
    }
    cache.close();
    rot("manifest", 0, 1);
    rot("catalog", 40, 41);
    rot("0.base", 1_000, 1_001);
    rot("1.base", 0, 264);
    rot("1.sharp", 0, 92_168);
    rot("2.base", 264 + SegmentIndex.FLAT_BYTES, Integer.MAX_VALUE);
    rot("2.sharp", 92_168, Integer.MAX_VALUE);
    Files.write(file("3.base"), new byte[10]);
    Files.write(file("3.sharp"), new byte[10]);

    for (Manner sources : List.of(HONEST, SILENT)) {
      everySource(sources);
      Show show = start(AMPLE, AMPLE);
      for (int segment = 0; segment < 100; segment += ExtentName.SEGMENTS) {
        assertBase(show, segment);
        assertTile(show, segment, 70, 5);
      }
      cache.close();
    }
  }

  @Test
  void memoryAndDiskStayWithinTheirLimits() throws IOException {
    Path stranger = Files.writeString(folder.resolve("notes.txt"), "not the cache's");
    Show show = start(1_000_000, 15_000_000);

    for (int segment = 0; segment < 90; segment++) {
      cache.warm(SHOW.id, segment).join();
      assertThat(meters.get("lumen.cache.memory.bytes").gauge().value()).isLessThan(1_000_001);
    }

    assertTile(show, 0, 5, 5);
    assertTile(show, 89, 5, 5);
    cache.close();
    try (Stream<Path> files = Files.walk(folder)) {
      assertThat(files.filter(Files::isRegularFile).mapToLong(f -> f.toFile().length()).sum())
          .isBetween(10_000_000L, 15_000_000L);
    }
    assertThat(stranger).exists();
    assertThat(folder.resolve(SHOW.id + "/manifest")).exists();
  }

  @Test
  void whatWasPlayedOutstaysWhatWasWrittenLaterAfterARestart() throws IOException {
    Show show = start(AMPLE, 3_000_000);
    warm(0, 5);
    warm(32, 37);
    show.playing(1);
    assertBase(show, 9);
    cache.close();

    start(AMPLE, 3_000_000);
    warm(64, 69);

    await().until(() -> Files.notExists(file("1.sharp")));
    assertThat(file("0.sharp")).exists();
  }

  @Test
  void sharpTilesCannotFlushTheBaseLayerOffASmallDisk() throws IOException {
    Show show = start(AMPLE, 2_000_000);
    assertBase(show, 99);
    for (int segment = 0; segment < 20; segment++) {
      for (int level = 1; level < 6; level++) {
        Pieces pack = Pieces.between(Pieces.piece(0, level), Pieces.piece(Grid.TILES - 1, level));
        CompletableFuture<Answer> answer = new CompletableFuture<>();
        cache.serve(
            new PeerRequest.ForPieces(SHOW.id, segment, pack, 1),
            Urgency.unstated(true),
            answer::complete);
        assertThat(answer.join()).isInstanceOf(Answer.Tiles.class);
      }
    }
    cache.close();
    everySource(SILENT);

    assertBase(start(AMPLE, 2_000_000), 99);
  }

  @Test
  void aDiskThatCannotBeWrittenCostsOnlyWarming() throws IOException {
    Files.writeString(folder.resolve(SHOW.id.toString()), "in the way");

    Show show = start(AMPLE, AMPLE);

    assertBase(show, 0);
    assertThat(cache.warm(SHOW.id, 0))
        .failsWithin(Duration.ofSeconds(20))
        .withThrowableThat()
        .withMessageContaining("cannot write to the disk cache");
  }

  @Test
  void readsThatHangDoNotStopPlay() throws Exception {
    start(AMPLE, AMPLE);
    warm(0, 20);
    cache.close();
    Show show = start(AMPLE, AMPLE);
    await().until(() -> diskBytes() > 0);
    for (String extent : List.of("0.base", "0.sharp")) {
      // Opening a pipe blocks, as a read from a stuck disk does.
      Files.delete(file(extent));
      new ProcessBuilder("mkfifo", file(extent).toString()).start().waitFor();
    }

    for (int segment = 0; segment < 20; segment++) {
      assertBase(show, segment);
      assertTile(show, segment, 9, 2);
    }
  }

  @Test
  void aFolderThatCannotBeMadeCostsOnlyWarming() throws IOException {
    folder = Files.writeString(folder.resolve("file"), "in the way").resolve("cache");

    assertBase(start(AMPLE, AMPLE), 0);
    assertThat(cache.warm(SHOW.id, 0)).failsWithin(Duration.ofSeconds(20));
  }

  @Test
  void aLinkedFolderIsCountedAfterARestart(@TempDir Path elsewhere) throws IOException {
    folder = Files.createSymbolicLink(folder.resolve("cache"), elsewhere);
    start(AMPLE, AMPLE);
    warm(0, 10);
    cache.close();

    open(AMPLE, 1_000_000);

    await().until(() -> Files.notExists(file("0.sharp")));
    assertThat(file("manifest")).exists();
  }

  @Test
  void nothingOfSomebodyElsesIsDeletedOrChanged(@TempDir Path elsewhere) throws IOException {
    // The folder is an origin's too, and somebody has put a link where an extent would go.
    for (String name : List.of("manifest", "catalog", "0/index", "notes.txt")) {
      Files.createDirectories(file(name).getParent());
      Files.writeString(file(name), "theirs");
    }
    Path target = Files.writeString(elsewhere.resolve("target"), "theirs");
    Files.createSymbolicLink(file("1.base"), target);

    Show show = start(AMPLE, 300_000);
    assertBase(show, 32);
    warm(2, 6);
    cache.forget(SHOW.id);
    await().until(() -> Files.notExists(file("0.base")));
    cache.close();

    assertThat(List.of("manifest", "catalog", "0/index", "notes.txt", "1.base"))
        .allSatisfy(name -> assertThat(file(name)).hasContent("theirs"));
  }

  @Test
  void aBugInTheCacheCountsAsUncaughtWhichEndsANode() throws IOException {
    CompletableFuture<Throwable> uncaught = new CompletableFuture<>();
    Thread.UncaughtExceptionHandler before = Thread.getDefaultUncaughtExceptionHandler();
    Thread.setDefaultUncaughtExceptionHandler((_, bug) -> uncaught.complete(bug));
    try {
      open(AMPLE, AMPLE);
      cache.useShare(
          () -> {
            throw new AssertionError("a bug");
          });

      assertThat(await().until(() -> uncaught.getNow(null), Objects::nonNull)).hasMessage("a bug");
      cache.close();
    } finally {
      Thread.setDefaultUncaughtExceptionHandler(before);
    }
  }

  @Test
  void aForgottenShowLeavesTheDiskThoughItWasNeverOpened() throws IOException {
    start(AMPLE, AMPLE);
    warm(0, 3);
    cache.close();
    open(AMPLE, AMPLE);

    cache.forget(SHOW.id);

    await().untilAsserted(() -> assertThat(file("")).doesNotExist());
    assertThat(CachedShowFolder.names(folder)).isSubsetOf("extents.index");
  }

  @Test
  void aFolderThatIsEmptiedWhileItRunsIsFilledAgain() throws IOException {
    Show show = start(1_000_000, AMPLE);
    warm(0, 20);
    Folders.delete(folder);

    assertBase(show, 0);
    assertTile(show, 1, 3, 4);
    warm(0, 20);

    assertAllOnDisk(20);
  }

  @Test
  void twoSitesCanShareAFolder() throws IOException {
    start(AMPLE, AMPLE);
    Cache other = cache;
    Show show = start(AMPLE, AMPLE);

    for (int segment = 0; segment < 10; segment++) {
      assertTile(show, segment, 70, 5);
      int next = segment;
      // In one process a lock is refused where between two it would be waited for.
      await().ignoreExceptions().until(() -> other.warm(SHOW.id, next).join() > 0);
      assertTile(show, segment, 3, 2);
    }

    assertAllOnDisk(10);
  }

  private void assertAllOnDisk(int segments) throws IOException {
    caches.forEach(Cache::close);
    everySource(SILENT);
    Show show = start(AMPLE, AMPLE);
    for (int segment = 0; segment < segments; segment++) {
      assertBase(show, segment);
      assertTile(show, segment, 70, 5);
      assertTile(show, segment, 3, 2);
    }
  }

  private void warm(int from, int until) {
    for (int segment = from; segment < until; segment++) {
      cache.warm(SHOW.id, segment).join();
    }
  }

  private Path file(String name) {
    return folder.resolve(SHOW.id + "/" + name);
  }

  private double diskBytes() {
    return meters.get("lumen.cache.disk.bytes").gauge().value();
  }

  private void open(long memoryBytes, long diskBytes) throws IOException {
    meters = new SimpleMeterRegistry();
    cache =
        new Cache(
            List.of(folder),
            new CacheLimits(memoryBytes, memoryBytes / 4, diskBytes, 100, 1e6),
            Runnable::run,
            meters,
            new HealthPort() {});
    cache.useOrigins(Map.of("o1", origin1, "o2", origin2));
    cache.useSites(TestShow.BESIDE_A_SITE_THAT_OWNS_NOTHING, Map.of("s2", neighbor));
    caches.add(cache);
  }

  private Show start(long memoryBytes, long diskBytes) throws IOException {
    open(memoryBytes, diskBytes);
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

  private void rot(String name, int from, int until) throws IOException {
    Path file = folder.resolve(SHOW.id + "/" + name);
    byte[] bytes = Files.readAllBytes(file);
    for (int i = from; i < Math.min(until, bytes.length); i++) {
      bytes[i] ^= (byte) (i % 7 == 0 ? 0x80 : 0x01);
    }
    Files.write(file, bytes);
  }

  private static void assertBase(Show show, int segment) {
    assertThat(soon(() -> digestAsSent(show.base(segment))))
        .isEqualTo(Digest.of(SHOW.files.get(segment + "/0.pack")));
  }

  private static void assertTile(Show show, int segment, int tile, int level) {
    assertThat(soon(() -> digestAsSent(show.tile(segment, tile, level))))
        .isEqualTo(SHOW.indexes.get(segment).tileDigest(tile, level));
  }

  private static @Nullable Digest digestAsSent(@Nullable Payload sold) {
    Payload bytes = CacheOnDisk.asSent(sold);
    return bytes == null ? null : bytes.digest();
  }

  /** Asks as the site does: again and again, until it is there. */
  static <T> T soon(Callable<T> lookup) {
    return await().until(lookup, Objects::nonNull);
  }

  static ConditionFactory await() {
    return Awaitility.await()
        .pollInSameThread()
        .pollDelay(Duration.ZERO)
        .pollInterval(Duration.ofMillis(2))
        .atMost(Duration.ofSeconds(20));
  }
}
