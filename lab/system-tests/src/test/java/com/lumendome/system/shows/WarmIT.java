package com.lumendome.system.shows;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.lumendome.auction.Auction;
import com.lumendome.config.ClusterFile;
import com.lumendome.config.Role;
import com.lumendome.config.SiteSpec;
import com.lumendome.control.client.ControlClient;
import com.lumendome.edge.cache.CacheFolder;
import com.lumendome.edge.cache.Part;
import com.lumendome.edge.cache.Source;
import com.lumendome.edge.cache.machine.port.Pieces;
import com.lumendome.edge.cache.machine.port.SegmentKey;
import com.lumendome.edge.server.EdgeServer;
import com.lumendome.edge.server.feeding.FeedingWire;
import com.lumendome.host.files.Folders;
import com.lumendome.media.Digest;
import com.lumendome.node.Node;
import com.lumendome.origin.publishing.Publisher;
import com.lumendome.state.placement.PlacementState;
import com.lumendome.state.placement.WarmOrder;
import com.lumendome.system.cluster.InProcess;
import com.lumendome.system.cluster.LogMajority;
import com.lumendome.system.cluster.Origins;
import com.lumendome.transport.client.OperatorClient;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * What `warm` and `unpublish` say of a site's disk, against what is on it. A second takes 0.2 MB.
 */
class WarmIT {
  private static final Duration WAIT = Duration.ofSeconds(30);

  @TempDir Path folder;
  private final List<AutoCloseable> started = new ArrayList<>();
  private Node origin;

  @AfterEach
  void stop() throws Exception {
    for (AutoCloseable part : started.reversed()) {
      part.close();
    }
  }

  @Test
  void baseLayersOfAnotherShowGiveWay() throws IOException {
    start(12, "");
    String watched = publish("matinee", 150, 1);
    String show = publish("encore", 50, 1);
    Source site = origin.own(new FeedingWire(origin, (_, _, _) -> {})).source("s1");
    for (int segment = 0; segment < 150; segment++) {
      Part index = new Part(Digest.parse(watched), segment + "/index", List.of());
      await()
          .pollDelay(Duration.ZERO)
          .atMost(WAIT)
          .ignoreExceptions()
          .until(() -> site.get(index).get().length > 0);
    }

    lumen(0, "warm", "encore");

    assertThat(segments(show)).isEqualTo(50);
  }

  @Test
  void segmentsThatAreLostMeanwhileFailTheCommandAndAreNotListed() throws Exception {
    start(100, "");
    String show = publish("encore", 40, 1);
    Path last = folder.resolve("shows/" + show + "/39/5.pack");
    Path aside = Files.move(last, folder.resolve("aside"));
    Files.createSymbolicLink(last, folder.resolve("nowhere"));
    CompletableFuture<String> warm =
        CompletableFuture.supplyAsync(() -> lumen(3, "warm", "encore"), Thread::startVirtualThread);
    await().atMost(WAIT).until(() -> segments(show) == 39);
    Files.delete(cached(show).resolve("0.sharp"));
    Files.move(aside, folder.resolve("nowhere"));

    assertThat(warm.get()).contains("kept only 8 of the show's 40");
    assertThat(lumen(0, "warm")).doesNotContain("100%");
  }

  @Test
  void aShowIsSpreadOverTheCacheFoldersThatWork() throws IOException {
    Files.writeString(folder.resolve("broken"), "no folder");
    start("cache_folders: [one, broken/cache, two]", "");
    String show = publish("encore", 70, 1);

    lumen(0, "warm", "encore");

    assertThat(lumen(0, "warm")).contains("100%");
    assertThat(folder.resolve("one/" + show)).isDirectoryContaining("glob:**.sharp");
    assertThat(folder.resolve("two/" + show)).isDirectoryContaining("glob:**.sharp");
    assertThat(cached(show)).doesNotExist();
  }

  @Test
  void anOrderOutlastsItsCommandAndRefillsAWipedSite() throws Exception {
    start(100, "");
    String show = publish("encore", 10, 1);

    lumen(0, "warm", "encore", "--no-wait");
    await().atMost(WAIT).until(() -> lumen(0, "warm").contains("100%"));

    started.removeLast().close();
    Folders.delete(folder.resolve("data/s1"));
    startSite();
    await().atMost(WAIT).until(() -> segments(show) == 10);
  }

  @Test
  void theCommandSitsOutASitesRestart() throws Exception {
    assertThat(warmAcrossRestart(0, () -> {})).isEqualTo(3);
  }

  @Test
  void butRevivesNoOrderThatWasCancelledMeanwhile() throws Exception {
    assertThat(warmAcrossRestart(3, () -> lumen(0, "warm", "encore", "--cancel"))).isEqualTo(2);
  }

  /** Gives how many of three segments the site has in the end. It stops when it has two. */
  private long warmAcrossRestart(int status, Runnable whileStopped) throws Exception {
    start(100, "");
    String show = publish("encore", 3, 1);
    Path last = folder.resolve("shows/" + show + "/2/5.pack");
    Path aside = Files.move(last, folder.resolve("aside"));
    Files.createSymbolicLink(last, folder.resolve("later"));
    CompletableFuture<String> warm =
        CompletableFuture.supplyAsync(
            () -> lumen(status, "warm", "encore"), Thread::startVirtualThread);
    await().atMost(WAIT).until(() -> segments(show) == 2);

    started.removeLast().close();
    whileStopped.run();
    Files.move(aside, folder.resolve("later"));
    startSite();

    warm.get();
    return segments(show);
  }

  @Test
  void aStandingOrderBringsBackWhatARunningSiteLoses() throws IOException {
    start(100, "");
    String show = publish("encore", 40, 1);
    lumen(0, "warm", "encore");

    Files.delete(cached(show).resolve("1.sharp"));

    await().atMost(WAIT).until(() -> lumen(0, "warm").contains("100%") && segments(show) == 40);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true"})
  void alsoTheEndOfAFileThatAPowerCutHasLeftShort(boolean anotherIsGone, boolean byOneByte)
      throws Exception {
    start(100, "");
    String show = publish("encore", 40, 1);
    lumen(0, "warm", "encore");
    started.removeLast().close();
    Path extent = cached(show).resolve("0.sharp");
    long whole = Files.size(extent);
    Files.write(
        extent,
        Arrays.copyOf(Files.readAllBytes(extent), (int) (byOneByte ? whole - 1 : whole / 2)));
    if (anotherIsGone) {
      Files.delete(cached(show).resolve("1.sharp"));
    }

    startSite();

    await().atMost(WAIT.multipliedBy(2)).until(() -> Files.size(extent) >= whole);
    await().atMost(WAIT).until(() -> lumen(0, "warm").contains("100%"));
  }

  @Test
  void anOrderThatHasFailedSaysWhyAndIsTriedAgain() throws IOException {
    start(100, "");
    String show = publish("encore", 3, 1);
    Path last = folder.resolve("shows/" + show + "/2/5.pack");
    Path aside = Files.move(last, folder.resolve("aside"));
    Files.createSymbolicLink(last, folder.resolve("later"));
    lumen(0, "warm", "encore", "--no-wait");
    await().atMost(WAIT).until(() -> segments(show) == 2 && lumen(0, "warm").contains("66%"));
    Files.delete(cached(show).resolve("0.sharp"));
    Files.move(aside, folder.resolve("later"));

    await().atMost(WAIT).until(() -> lumen(0, "warm").contains("kept only 1 of"));
    await().atMost(WAIT.multipliedBy(2)).until(() -> segments(show) == 3);
  }

  @Test
  void anOrderThatFitsNowhereIsRefused() throws IOException {
    start(1, "");
    publish("encore", 10, 1);

    assertThat(lumen(3, "warm", "encore", "--no-wait")).contains("holds 1 MB");

    assertThat(lumen(0, "warm")).doesNotContain("encore");
  }

  @Test
  void theShowThatIsWantedFirstGetsTheRoomAndTheOtherIsListedAsUnmet() throws Exception {
    start(3, "");
    publish("late", 10, 1);
    String soon = publish("soon", 10, 2);
    started.removeLast().close();
    OffsetDateTime now = OffsetDateTime.now(ZoneOffset.UTC);
    lumen(0, "warm", "late", "--no-wait", "--by=" + now.plusHours(10));
    lumen(0, "warm", "soon", "--no-wait", "--by=" + now.plusHours(1));

    startSite();

    await().atMost(WAIT).until(() -> segments(soon) == 10);
    assertThat(lumen(3, "warm")).containsPattern("late +0% +no room").contains("(soon)");
  }

  @Test
  void anOrderForALaterDayGivesWayToTonightsAndNoneTakesAWarmShowsRoomUnasked() throws IOException {
    start(3, "");
    String tonight = publish("tonight", 10, 1);
    publish("weekend", 10, 2);
    publish("now", 10, 3);
    OffsetDateTime now = OffsetDateTime.now(ZoneOffset.UTC);
    lumen(0, "warm", "weekend", "--by=" + now.plusDays(2));

    assertThat(lumen(3, "warm", "now"))
        .contains("both this show and weekend", "no order was given");
    assertThat(lumen(0, "warm")).containsPattern("weekend +100%").doesNotContain("now");

    // As if it had been given before the other, and began now.
    long nowMs = System.currentTimeMillis();
    order(
        new WarmOrder(
            List.of(tonight), List.of(), List.of(), nowMs, nowMs, nowMs + 7_200_000, 0, false));
    await().atMost(WAIT).until(() -> segments(tonight) == 10);
  }

  @Test
  void ordersOfOneShowForDifferentTimesAllStandAndTheLatestSetsTheRate() throws Exception {
    start(100, "");
    String show = publish("encore", 10, 1);
    started.removeLast().close();
    OffsetDateTime now = OffsetDateTime.now(ZoneOffset.UTC);
    lumen(0, "warm", "encore", "--at=" + now, "--mbps=0.001");
    lumen(0, "warm", "encore", "--at=" + now.plusDays(7));

    startSite();
    await().atMost(WAIT).until(() -> lumen(0, "warm").contains("under way"));

    lumen(0, "warm", "encore", "--no-wait");
    await().atMost(WAIT).until(() -> segments(show) == 10);
  }

  @Test
  void aTimedOrderSetsItsRateThoughAnotherWasGivenAfterIt() throws IOException {
    start(100, "");
    List<String> show = List.of(publish("encore", 10, 1));
    long nowMs = System.currentTimeMillis();
    order(new WarmOrder(show, List.of(), List.of(), nowMs - 120_000, nowMs, nowMs, 400, false));
    order(new WarmOrder(show, List.of(), List.of(), nowMs - 60_000, 0, nowMs, 0.001, false));

    await().atMost(WAIT).until(() -> lumen(0, "warm").contains("100%"));
  }

  @Test
  void aRequestAtOneEdgeIsAnOrderInTheLogWhichItsCancelEnds() throws IOException {
    start(100, "");
    String path = "/v1/warm/" + publish("encore", 10, 1);
    try (OperatorClient operator = new OperatorClient(ClusterFile.read(file()), WAIT)) {
      operator.post("s1", path + "?mbps=0.001", Map.of(), Object.class);
      assertThat(lumen(0, "warm")).contains("under way");

      assertThat(operator.post("s1", path + "/cancel", Map.of(), Boolean.class)).isTrue();
      assertThat(lumen(0, "warm")).doesNotContain("encore");

      await()
          .atMost(WAIT)
          .until(
              () ->
                  operator
                      .post("s1", path, Map.of(), Object.class)
                      .equals(Map.of("done", 10, "total", 10)));
    }
  }

  /** The last release remembered 200 warmings, and so began again with the first. */
  @Test
  void aSiteWarmsHundredsOfOrdersOnceAndThenRests() throws IOException {
    start(100, "");
    List<String> shows = new ArrayList<>();
    for (int show = 0; show < 210; show++) {
      shows.add(
          new Publisher(folder.resolve("shows"))
              .publish("show" + show, 1, 1, 1e-4, _ -> {})
              .id()
              .toString());
    }
    await()
        .atMost(WAIT)
        .until(() -> lumen(0, "shows").lines().filter(it -> it.startsWith("show")).count() == 210);
    long nowMs = System.currentTimeMillis();
    order(
        shows.stream()
            .map(it -> new WarmOrder(List.of(it), List.of(), List.of(), nowMs, 0, nowMs, 0, false))
            .toArray(WarmOrder[]::new));

    await()
        .atMost(WAIT.multipliedBy(3))
        .during(Duration.ofSeconds(3))
        .until(
            () ->
                lumen(0, "warm").lines().filter(it -> it.matches(".* 100% +whole .*")).count()
                    == 210);
  }

  /** The first segment of each job comes at once, and the next one after 27 minutes. */
  @Test
  void aShowingLeavesTheRateOfAnEarlierOrderAlone() throws IOException {
    start(100, "");
    String show = publish("encore", 10, 1);
    long nowMs = System.currentTimeMillis();
    order(
        new WarmOrder(
            List.of(show), List.of(), List.of(), nowMs - 120_000, 0, nowMs, 0.001, false));
    await().atMost(WAIT).until(() -> segments(show) == 1);

    lumen(0, "showing schedule", "encore", "--name=gala", "--in-s=" + (24 * 3_600 - 60));

    await().atMost(WAIT).until(() -> segments(show) > 1);
    await().during(Duration.ofSeconds(1)).until(() -> segments(show) == 2);
  }

  @Test
  void anOrderForASiteIsFollowedByAMachineThatItDoesNotName() throws IOException {
    InProcess.init(folder);
    SiteSpec machine = ClusterFile.read(file()).site("s1");
    String oslo =
        "sites: [{id: oslo, link_mbps: 100, edges: [{id: s1, address: '%s', viewer_address: '%s'}]}]"
            .formatted(machine.member().address(), machine.viewerAddress());
    Files.writeString(file(), Files.readString(file()).replaceFirst("(?ms)^sites:.*", oslo));
    startNodes();
    String show = publish("encore", 3, 1);
    long nowMs = System.currentTimeMillis();

    order(
        new WarmOrder(
            List.of(show), List.of("replaced"), List.of("oslo"), nowMs, 0, nowMs, 0, false));

    await().atMost(WAIT).until(() -> segments(show) == 3);
  }

  /** The first machine warms the whole show, and then gets a sibling. */
  @Test
  void aMachineIsListedByThePartThatItOwnsNow() throws Exception {
    InProcess.init(folder, 2);
    List<String> machines =
        ClusterFile.read(file()).sites().stream()
            .map(
                it ->
                    "{id: %s, address: '%s', viewer_address: '%s'}"
                        .formatted(it.id(), it.member().address(), it.viewerAddress()))
            .toList();
    String oslo =
        Files.readString(file())
            .replaceFirst(
                "(?ms)^sites:.*", "sites: [{id: oslo, link_mbps: 100, edges: [EDGES]}]\n");
    Files.writeString(file(), oslo.replace("EDGES", machines.getFirst()));
    startNodes();
    String show = publish("encore", 160, 1);
    lumen(0, "warm", "encore");
    Files.writeString(file(), oslo.replace("EDGES", String.join(", ", machines)));
    lumen(0, "map apply");
    started.addFirst(InProcess.start(file(), "s2", Role.EDGE));
    Callable<Boolean> bothAreWhole =
        () -> lumen(0, "warm").lines().filter(it -> it.contains("100%")).count() == 2;
    await().atMost(WAIT).ignoreExceptions().until(bothAreWhole);

    // What it still holds of its sibling's part must not make up for these.
    Map<Path, Long> sizes = new HashMap<>();
    for (int stretch = 0; stretch < 5; stretch++) {
      Path extent = cached(show).resolve(stretch + ".sharp");
      sizes.put(extent, Files.size(extent));
      try (FileChannel cut = FileChannel.open(extent, StandardOpenOption.WRITE)) {
        cut.truncate(cut.size() - 1);
      }
    }
    await().atMost(WAIT).until(bothAreWhole);
    long owned =
        sizes.entrySet().stream()
            .filter(it -> it.getKey().toFile().length() >= it.getValue())
            .count();
    assertThat(owned).isBetween(1L, 4L);

    Folders.delete(cached(show));
    await().atMost(WAIT).until(bothAreWhole);
    assertThat(sizes.keySet()).filteredOn(Files::exists).hasSize((int) owned);
  }

  /** The other show cannot be read, so it keeps each place that it gets until it gives up. */
  @Test
  void aShowIsAsUrgentAsItsEarliestOrder() throws Exception {
    start(100, "");
    String urgent = publish("urgent", 40, 1);
    Path other = folder.resolve("shows/" + publish("other", 20, 2));
    for (int segment = 0; segment < 20; segment++) {
      Path pack = other.resolve(segment + "/5.pack");
      Files.delete(pack);
      Files.createSymbolicLink(pack, folder.resolve("nowhere"));
    }
    started.removeLast().close();
    OffsetDateTime now = OffsetDateTime.now(ZoneOffset.UTC);
    lumen(0, "warm", "urgent", "--no-wait", "--by=" + now.plusHours(1));
    lumen(0, "warm", "other", "--no-wait", "--by=" + now.plusDays(1));
    lumen(0, "warm", "urgent", "--no-wait", "--by=" + now.plusDays(7));

    startSite();

    await().atMost(WAIT.multipliedBy(2)).until(() -> segments(urgent) == 40);
    assertThat(lumen(0, "warm")).containsPattern("other +0% +under way");
  }

  @Test
  void aCancelByTitleEndsTheOrderOfAnEarlierVersion() throws IOException {
    start(100, "");
    publish("encore", 10, 1);
    lumen(0, "warm", "encore", "--no-wait", "--mbps=0.001");
    await().atMost(WAIT).until(() -> lumen(0, "warm").contains("under way"));
    publish("encore", 10, 2);

    lumen(0, "warm", "encore", "--cancel");

    await().atMost(WAIT).until(() -> !lumen(0, "warm").contains("encore"));
  }

  /** At this rate neither version arrives. */
  @Test
  void aCommandThatWaitsHasOrderedEveryVersionAndACancelEndsThemAll() throws Exception {
    start(100, "");
    String earlier = publish("encore", 10, 1);
    lumen(0, "ticket", "encore", "ann");
    String newest = publish("encore", 10, 2);
    CompletableFuture<String> warm =
        CompletableFuture.supplyAsync(
            () -> lumen(3, "warm", "encore", "--mbps=0.001"), Thread::startVirtualThread);
    await()
        .atMost(WAIT.multipliedBy(2))
        .until(() -> segments(newest) == 1 && segments(earlier) == 1);

    lumen(0, "warm", "encore", "--cancel");

    assertThat(warm.get(WAIT.toSeconds(), TimeUnit.SECONDS)).contains("cancelled");
    await().atMost(WAIT).until(() -> !lumen(0, "warm").contains("encore"));
  }

  /** The last segment of each cannot be read until the cancel has reached the site. */
  @Test
  void aCancelByIdEndsOneOfThem() throws Exception {
    start(100, "");
    String earlier = publish("encore", 3, 1);
    lumen(0, "ticket", "encore", "ann");
    String newest = publish("encore", 3, 2);
    Path later = folder.resolve("later");
    for (String show : List.of(earlier, newest)) {
      Path last = folder.resolve("shows/" + show + "/2/5.pack");
      Files.move(last, Files.createDirectories(folder.resolve("aside")).resolve(show));
      Files.createSymbolicLink(last, later.resolve(show));
    }
    CompletableFuture<String> warm =
        CompletableFuture.supplyAsync(() -> lumen(0, "warm", "encore"), Thread::startVirtualThread);
    await().atMost(WAIT).until(() -> segments(newest) == 2 && segments(earlier) == 2);

    lumen(0, "warm", earlier, "--cancel");
    await().atMost(WAIT).until(() -> !lumen(0, "warm").contains(earlier));
    Files.move(folder.resolve("aside"), later);

    assertThat(warm.get()).contains(earlier + " was cancelled");
    assertThat(List.of(segments(newest), segments(earlier))).containsExactly(3L, 2L);
    assertThat(lumen(0, "warm")).doesNotContain(earlier);
  }

  /** Past the first segment of each, they are 29 Mbit together. */
  @Test
  void theVersionsOfATitleShareItsRate() throws IOException {
    start(100, "");
    String earlier = publish("encore", 10, 1);
    lumen(0, "ticket", "encore", "ann");
    String newest = publish("encore", 10, 2);
    long beganNs = System.nanoTime();

    lumen(0, "warm", "encore", "--no-wait", "--mbps=3");

    await().atMost(WAIT.multipliedBy(2)).until(() -> segments(earlier) + segments(newest) == 20);
    assertThat(Duration.ofNanos(System.nanoTime() - beganNs)).isGreaterThan(Duration.ofSeconds(9));
  }

  /**
   * Of two like shows that nobody has watched, a disk values the one that arrived last. By the log
   * alone, the one that was ordered last would stay.
   */
  @Test
  void anOrderToReplaceSparesTheShowThatTheSiteValuesMost() throws IOException {
    start(5, "");
    String first = publish("first", 10, 1);
    String second = publish("second", 10, 1);
    publish("third", 10, 1);
    Path last = folder.resolve("shows/" + first + "/9/5.pack");
    Path aside = Files.move(last, folder.resolve("aside"));
    Files.createSymbolicLink(last, folder.resolve("later"));
    lumen(0, "warm", "first", "--no-wait");
    lumen(0, "warm", "second");
    Files.move(aside, folder.resolve("later"));
    await()
        .atMost(WAIT.multipliedBy(2))
        .until(() -> lumen(0, "warm").matches("(?s).*first +100%.*"));

    assertThat(lumen(0, "warm", "third", "--replace")).contains("gives up show " + second);
  }

  @Test
  void aRestartDoesNotRepeatAnOlderReplace() throws Exception {
    start(3, "");
    String first = publish("first", 10, 1);
    String second = publish("second", 10, 2);
    lumen(0, "warm", "first", "--replace");
    lumen(0, "warm", "second", "--replace");
    started.removeLast().close();
    Folders.delete(cached(first));

    startSite();

    await().atMost(WAIT).until(() -> lumen(0, "warm").matches("(?s).*first +0% +replaced.*"));
    assertThat(segments(second)).isEqualTo(10);
  }

  @Test
  void aSiteThatIsRefusedItsFolderLeavesTheCacheThereAlone() throws Exception {
    start(100, "");
    String show = publish("encore", 40, 1);
    lumen(0, "warm", "encore");
    Path smaller = folder.resolve("smaller.yaml");
    Files.writeString(
        smaller, Files.readString(file()).replace("cache_disk_mb: 100", "cache_disk_mb: 1"));

    try (Node second = new Node(smaller, "s1", Role.EDGE)) {
      assertThatThrownBy(() -> new EdgeServer(second, new Auction(), null))
          .hasMessageContaining("already running");
      await().during(Duration.ofSeconds(1)).until(() -> segments(show) == 40);
    }
  }

  @Test
  void aSlowWarmingIsListedUntilItIsCancelled() throws IOException {
    start(100, "");
    publish("encore", 10, 1);
    assertThat(lumen(2, "warm", "encore", "--mbps=0")).contains("--mbps");
    assertThat(lumen(2, "warm", "encore", "--by=2001-01-01T00:00Z")).contains("is past");

    lumen(0, "warm", "encore", "--no-wait", "--mbps=0.001");
    await().atMost(WAIT).until(() -> lumen(0, "warm").matches("(?s).*encore +10% +under way.*"));

    lumen(0, "warm", "encore", "--cancel");
    await().atMost(WAIT).until(() -> !lumen(0, "warm").contains("encore"));
  }

  @Test
  void anEmptiedCacheIsNotListedAsWarm() throws IOException {
    start(100, "");
    String show = publish("encore", 3, 1);
    lumen(0, "warm", "encore");
    assertThat(lumen(0, "warm")).contains("100%");

    Folders.delete(cached(show));

    assertThat(lumen(0, "warm")).doesNotContain("100%");
  }

  @Test
  void ifOnlyOneVersionFitsItIsTheNewestAndTheCommandFails() throws IOException {
    start(3, "");
    publish("encore", 10, 1);
    lumen(0, "ticket", "encore", "ann");
    String newest = publish("encore", 10, 2);

    assertThat(lumen(3, "warm", "--replace", "encore")).contains("no room for all the versions");
    assertThat(segments(newest)).isEqualTo(10);
    assertThat(lumen(0, "warm")).containsOnlyOnce("encore");
  }

  @Test
  void alsoIfAnotherSiteHasRoomForBoth() throws IOException {
    start(2, "cache_disk_mb: 5", "");
    started.add(InProcess.start(file(), "s2", Role.EDGE));
    publish("encore", 20, 1);
    lumen(0, "ticket", "encore", "ann");
    lumen(0, "warm", "encore", "s1");
    publish("encore", 20, 2);

    assertThat(lumen(3, "warm", "--replace", "encore")).contains("no room");
  }

  @Test
  void aCatalogThatCannotBeHadForAWhileIsWaitedFor() throws IOException {
    start(100, "");
    String show = publish("encore", 3, 1);
    Path catalog = folder.resolve("shows/" + show + "/catalog");
    Path aside = Files.move(catalog, folder.resolve("aside"));
    Files.createSymbolicLink(catalog, folder.resolve("later"));
    CompletableFuture.delayedExecutor(3, TimeUnit.SECONDS)
        .execute(() -> aside.toFile().renameTo(folder.resolve("later").toFile()));

    lumen(0, "warm", "encore");

    assertThat(segments(show)).isEqualTo(3);
  }

  @Test
  void anUnpublishedShowIsNotFetchedFromACacheThatStillHasIt() throws IOException {
    HttpServer store =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    store.createContext(
        "/",
        exchange -> {
          try (exchange) {
            Path file = folder.resolve("kept" + exchange.getRequestURI().getPath());
            exchange.sendResponseHeaders(
                Files.exists(file) ? 200 : 404, Files.exists(file) ? 0 : -1);
            if (Files.exists(file)) {
              Files.copy(file, exchange.getResponseBody());
            }
          }
        });
    store.start();
    started.add(() -> store.stop(0));
    start(100, "show_urls: ['http://127.0.0.1:" + store.getAddress().getPort() + "']\n");
    String show = publish("encore", 3, 1);
    PathUtils.copyDirectory(folder.resolve("shows"), folder.resolve("kept"));
    lumen(0, "unpublish", "encore");

    try (OperatorClient operator = new OperatorClient(ClusterFile.read(file()), WAIT)) {
      assertThatThrownBy(() -> operator.post("s1", "/v1/warm/" + show, Map.of(), Object.class))
          .hasMessageContaining("taken down");
    }
    assertThat(cached(show)).doesNotExist();
  }

  @Test
  void filesThatCannotBeDeletedFailUnpublishingAndGoLater() throws IOException {
    start(100, "");
    String show = publish("encore", 3, 1);
    lumen(0, "warm", "encore");
    // Not even root can get through a link to itself.
    Path aside = Files.move(cached(show), folder.resolve("aside"));
    Files.createSymbolicLink(cached(show), cached(show));

    assertThat(lumen(3, "unpublish", "encore")).contains("still stored");

    Path link = Files.createSymbolicLink(folder.resolve("link"), aside);
    Files.move(link, cached(show), StandardCopyOption.ATOMIC_MOVE);
    await().atMost(WAIT).untilAsserted(() -> assertThat(aside).isEmptyDirectory());
  }

  private void start(int diskMb, String settings) throws IOException {
    start("cache_disk_mb: " + diskMb, settings);
  }

  private void start(String siteSetting, String settings) throws IOException {
    start(1, siteSetting, settings);
  }

  /** Only the first site gets the setting, and is started. */
  private void start(int sites, String siteSetting, String settings) throws IOException {
    InProcess.init(folder, sites);
    Files.writeString(
        file(),
        settings
            + Files.readString(file())
                .replaceFirst("(?m)^( *)(viewer_address: .*)$", "$1$2\n$1" + siteSetting));
    startNodes();
  }

  private void startNodes() throws IOException {
    started.add(new LogMajority(file()));
    origin = Origins.start(file(), "origin1");
    started.add(origin);
    Origins.awaitCatalogue(origin);
    startSite();
  }

  private void order(WarmOrder... orders) {
    try (ControlClient log = new ControlClient(ClusterFile.read(file()))) {
      Stream.of(orders).forEach(order -> PlacementState.order(log, order).join().orThrow());
    }
  }

  private void startSite() throws IOException {
    Node site = new Node(file(), "s1", Role.EDGE);
    started.add(site);
    new EdgeServer(site, new Auction(), null);
  }

  /** Those that are on disk with every piece. No show that is warmed here has more than 64. */
  private long segments(String show) {
    CacheFolder disk = new CacheFolder(folder.resolve("data/s1/cache"));
    return IntStream.range(0, 64)
        .filter(segment -> isWhole(disk, new SegmentKey(Digest.parse(show), segment)))
        .count();
  }

  private static boolean isWhole(CacheFolder disk, SegmentKey key) {
    try {
      return Objects.requireNonNull(disk.readHead(key, true).stored()).cardinality()
          == Pieces.IN_SEGMENT;
    } catch (IOException missing) {
      return false;
    }
  }

  private Path cached(String show) {
    return folder.resolve("data/s1/cache/" + show);
  }

  private Path file() {
    return folder.resolve("cluster.yaml");
  }

  private String publish(String title, int seconds, int seed) {
    String said = lumen(0, "publish", title, "--seconds=" + seconds, "--seed=" + seed);
    return said.lines().filter(line -> line.matches("[0-9a-f]{64}")).findFirst().orElseThrow();
  }

  private String lumen(int status, String command, String... arguments) {
    return InProcess.lumen(file(), status, command, arguments);
  }
}
