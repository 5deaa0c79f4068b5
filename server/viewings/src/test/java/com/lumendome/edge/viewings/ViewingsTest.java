package com.lumendome.edge.viewings;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.tuple;

import com.lumendome.edge.site.link.Sale;
import com.lumendome.edge.viewings.archive.AgreedClock;
import com.lumendome.edge.viewings.archive.ExperienceTotals;
import com.lumendome.edge.viewings.archive.FoundViewings;
import com.lumendome.edge.viewings.archive.PlayedSeconds.Part;
import com.lumendome.edge.viewings.archive.Retention;
import com.lumendome.edge.viewings.archive.ViewingFiles;
import com.lumendome.edge.viewings.archive.ViewingPieces;
import com.lumendome.edge.viewings.archive.ViewingQuery;
import com.lumendome.edge.viewings.archive.ViewingRecord;
import com.lumendome.host.Json;
import com.lumendome.media.Digest;
import com.lumendome.media.Pose;
import com.lumendome.media.range.ShowRange;
import com.lumendome.protocol.Ability;
import com.lumendome.protocol.Experience;
import com.lumendome.protocol.Hello;
import com.lumendome.protocol.LinkReport;
import com.lumendome.protocol.PlayedParts;
import com.lumendome.protocol.Playhead;
import com.lumendome.protocol.SiteMessage.Goodbye;
import com.lumendome.protocol.SiteMessage.Reason;
import com.lumendome.protocol.ViewerMessage;
import com.lumendome.protocol.ViewerMessage.Bid;
import com.lumendome.protocol.ViewerMessage.Report;
import com.lumendome.state.MemoryLog;
import com.lumendome.state.erasures.Ban;
import com.lumendome.state.erasures.ErasureChange.BanViewers;
import com.lumendome.state.erasures.Erasures;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ViewingsTest {
  private static final Digest SHOW = new Digest(1, 2, 3, 4);
  private static final LinkReport LINK = new LinkReport(2_500_000, 20, 0);
  private static final Playhead START = new Playhead(0, 0, 1_000, 0);
  private static final Instant DAY = Instant.parse("2020-03-01T12:00:00Z");

  @TempDir Path folder;

  private final SimpleMeterRegistry registry = new SimpleMeterRegistry();
  private long nowUs;
  private String title = "Encore";
  private final Viewings site = new Viewings("s1", _ -> title, this::now, () -> nowUs, registry);
  private MemoryLog log = new MemoryLog();

  @Test
  void aViewingThatComesFromAnotherSiteIsRecordedWholeAndCountedFromWhereThatSiteStopped() {
    Experience before = experience(60_000, 0, 0);
    ViewingTap tap = reporter("ann");
    tap.received(report(7, false, experience(70_000, 1, 9_000), before));
    // The player has not heard yet that the last one was taken.
    tap.received(report(8, true, experience(81_000, 1, 9_000), before));
    tap.closed();

    assertThat(site.totals())
        .isEqualTo(
            new ExperienceTotals(0, 0, 21, 1, 9, 0, 30, 21 * 40 + 9 * 20, 0, 0, 0, Map.of()));
    assertThat(registry.get("lumen.show.stalls").tag("title", "Encore").counter().count()).isOne();
    assertThat(site.takeEnded())
        .extracting("viewer", "sid", "msd", "playedMs", "bsa", "bsda", "qualityDb", "mtp", "end")
        .containsExactly(
            tuple("ann", "000000000000002a", 300, 81_000, 1, 9_000, 38.0, 20_000, "left"));
  }

  @Test
  void aPlayerThatReconnectsKeepsOneRecordWhateverItsOldConnectionDoes() {
    ViewingTap old = reporter("ann");
    old.received(report(1, false, experience(1_000, 0, 0), Experience.NONE));
    ViewingTap next = reporter("ann");
    next.received(report(2, false, experience(2_000, 0, 0), Experience.NONE));
    old.told(new Goodbye(Reason.SUPERSEDED, 2, "newer"));
    nowUs += 60_000_000;
    assertThat(site.takeEnded()).isEmpty();

    next.told(Goodbye.of(Reason.BAD_TICKET, "revoked"));
    next.closed();
    nowUs += 10_000_000;
    assertThat(site.takeEnded())
        .extracting("playedMs", "end", "cause")
        .containsExactly(tuple(2_000, "bad_ticket", "revoked"));
    assertThat(site.totals().starts()).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theReportThatAnswersAGoodbyeIsRecordedAndTheGoodbyeStaysTheEnding(boolean leaving) {
    ViewingTap tap = reporter("ann");
    Experience blurred = new Experience(300, 100, 0, 0, 0, 100, 100 * 3_000);
    tap.received(report(1, false, blurred, Experience.NONE));
    nowUs += 5_000_000;
    tap.told(new Goodbye(Reason.SUPERSEDED, 2, "newer"));
    tap.received(report(2, leaving, experience(5_100, 0, 0), blurred));
    tap.closed();
    nowUs += 10_000_000;

    assertThat(site.takeEnded())
        .extracting("sn", "playedMs", "qualityDb", "end", "cause")
        .containsExactly(tuple(2, 5_100, 40.0, "superseded", "newer"));
    assertThat(site.totals().playedSeconds()).isEqualTo(5.1);
  }

  @Test
  void theStallOfAPlayerThatDoesNotReportIsReadFromItsBids() {
    ViewingTap tap = site.tap("old", SHOW, hello(Set.of()));
    // It starts at 1 s, is stuck at position 2 s from 3 s to 12 s, and seeks at 15 s.
    for (int ms = 250; ms < 15_000; ms += 500) {
      nowUs = ms * 1_000L;
      int position = Math.clamp(ms - 1_000, 0, 2_000) + Math.max(0, ms - 12_000);
      tap.received(bid(new Playhead(0, position, Math.max(0, 1_000 - ms), ms < 12_000 ? 2 : 9)));
    }
    for (int i = 0; i < 4; i++) {
      nowUs += 500_000;
      tap.received(bid(new Playhead(1, 50_000, 0, 50)));
    }
    tap.received(new ViewerMessage.Rest());
    nowUs += 10_000_000;

    assertThat(site.takeEnded())
        .extracting("sid", "playedMs", "bsa", "bsda", "qualityDb", "end")
        .containsExactly(tuple(null, 4_750, 1, 9_000, null, "moved"));
    assertThat(site.totals().stalledSeconds()).isEqualTo(9);
  }

  @Test
  void aStallBetweenTwoConnectionsIsMeasuredOnce() {
    ViewingTap old = site.tap("old", SHOW, hello(Set.of()));
    nowUs = 3_000_000;
    old.received(bid(new Playhead(0, 2_000, 0, 12)));
    // The site is frozen from then until 22 s, and the player has run dry at 13 s.
    nowUs = 22_000_000;
    Playhead starved = new Playhead(0, 12_000, 0, 12);
    ViewingTap next =
        site.tap("old", SHOW, new Hello(2, 1, Hello.Need.DISPLACED, 10, starved, LINK));
    next.received(bid(new Playhead(0, 12_000, 0, 14)));
    old.received(bid(starved));
    old.closed();

    assertThat(site.records())
        .extracting("playedMs", "bsa", "bsda", "end")
        .containsExactly(tuple(12_000, 1, 9_000, "watching"));
    assertThat(site.totals().stalledSeconds()).isEqualTo(9);
  }

  @Test
  void refusalsMakeOneRecord() {
    for (int i = 0; i < 50; i++) {
      site.tap("ann", SHOW, hello(Set.of())).told(Goodbye.of(Reason.FULL, "no room"));
    }
    assertThat(site.takeAll()).extracting("refusals", "end").containsExactly(tuple(50, "refused"));
  }

  @Test
  void aGoodbyeBeforeTheFirstBidIsARefusalUnlessThePlayerHadNoUseForTheConnection() {
    site.tap("ann", SHOW, hello(Set.of())).told(Goodbye.of(Reason.UNKNOWN_SHOW, "no such show"));
    site.tap("bob", SHOW, hello(Set.of())).told(Goodbye.of(Reason.SUPERSEDED, "a later one"));

    assertThat(site.takeAll())
        .extracting("viewer", "end", "cause")
        .containsExactly(tuple("ann", "refused", "no such show"));
  }

  @Test
  void aViewerThatLiesWeighsNoMoreThanOneViewer() {
    Experience huge = experience(Integer.MAX_VALUE, Integer.MAX_VALUE, Integer.MAX_VALUE);
    for (long viewing = 0; viewing < 1_000; viewing++) {
      ViewingTap tap = reporter("eve");
      for (int number = 1; number < 10; number++) {
        Experience total = number % 2 == 0 ? Experience.NONE : huge;
        tap.received(new Report(viewing, number, 0, false, false, total, Experience.NONE));
      }
      tap.closed();
    }

    ExperienceTotals totals = site.totals();
    assertThat(totals.playedSeconds() + totals.stalledSeconds()).isBetween(299.0, 300.0);
    assertThat(totals.stalls()).isBetween(0L, 3_000L);
    assertThat(totals.starts()).isBetween(0L, 20L);
    assertThat(site.takeAll()).hasSize(300);
  }

  @Test
  void showsBeyondTheLimitCountOnlyForTheSiteAndIdleOnesAreForgotten() {
    for (int show = 0; show < 2 * ViewingMeters.MAX_SHOWS; show++) {
      site.tap("v" + show, new Digest(show, 0, 0, 0), hello(Set.of())).received(bid(START));
    }
    assertThat(registry.find("lumen.show.stalls").counters()).hasSize(ViewingMeters.MAX_SHOWS);
    nowUs += Duration.ofHours(1).toNanos() / 1_000;
    site.takeEnded();
    assertThat(registry.find("lumen.show.stalls").counters()).isEmpty();
  }

  @Test
  void theRecordsArePrivateAndBoundedInBytesAndDays() throws IOException {
    ViewingArchive archive = archive(40_000);
    for (int i = 0; i < 500; i++) {
      watch(archive, "viewer" + i);
    }
    assertThat(onDisk())
        .hasSizeBetween(25_000, 41_000)
        .contains("viewer499")
        .doesNotContain("viewer1\"");
    assertThat(Files.getPosixFilePermissions(folder.resolve("viewings")))
        .isEqualTo(PosixFilePermissions.fromString("rwx------"));

    archive.keepUp(agreed(DAY.plus(Retention.MAX_AGE)), Retention.MAX_AGE, _ -> true);
    assertThat(onDisk()).isNotEmpty();
    archive.keepUp(
        agreed(DAY.plus(Retention.MAX_AGE).plus(Duration.ofDays(1))), Retention.MAX_AGE, _ -> true);
    assertThat(onDisk()).isEmpty();
  }

  @Test
  void aDeleteRemovesPastAndLaterRecordsAndTornLinesAndOutlivesARestart() throws IOException {
    ViewingArchive archive = archive(1 << 20);
    for (String viewer : List.of("ann", "b\"o\nb", "zoë")) {
      watch(archive, viewer);
    }
    Path file = folder.resolve("viewings/2020-03-01-000001.jsonl");
    Files.writeString(file, "{\"viewer\":\"ann\",\"ci", StandardOpenOption.APPEND);
    archive = archive(1 << 20);
    watch(archive, "cy");
    assertThat(find(archive, "b\"o\nb")).hasLineCount(1);

    delete(Ban.of("ann", Digest.ZERO), Ban.of("zoë", SHOW), Ban.of("cy", new Digest(9, 9, 9, 9)));
    assertThat(archive.isErasing()).isTrue();
    assertThat(find(archive, "")).hasLineCount(2);
    watch(archive, "ann");
    assertThat(archive.isErasing()).isFalse();
    watch(archive(1 << 20), "zoë");
    // As a site of release 0.6.1 knew it, before the log has taken its deletes over.
    log = new MemoryLog();
    Files.writeString(folder.resolve("viewings/erased"), Ban.of("zoë", SHOW).key());
    watch(archive(1 << 20), "zoë");

    assertThat(onDisk()).hasLineCount(2).contains("\"cy\"").doesNotContain("ann", "zoë");
  }

  @Test
  void aDeleteOfOneVersionTakesOnlyItsOwnViewingsOfASharedTwin() throws IOException {
    ViewingArchive archive = archive(1 << 20);
    Digest deleted = new Digest(7, 7, 7, 7);
    Digest staying = new Digest(8, 8, 8, 8);
    for (Digest sold : List.of(deleted, staying)) {
      ViewingTap tap = site.tap("ann", SHOW, hello(Set.of(Ability.REPORT)));
      tap.playsTwinOf(sold);
      tap.received(bid(START));
      tap.received(report(1, true, experience(1_000, 0, 0), Experience.NONE));
    }
    assertThat(recordsIn(archive)).hasSize(2);

    delete(Ban.of("ann", deleted));

    assertThat(recordsIn(archive))
        .extracting("cid", "sold")
        .containsExactly(tuple(SHOW.toString(), staying.toString()));
  }

  @Test
  void aCrashTakesNoMoreThanTheLastSecondsOfAViewingThatIsUnderWay() throws IOException {
    ViewingArchive archive = archive(1 << 20);
    ViewingTap tap = reporter("ann");
    for (int second = 1; second <= 60; second++) {
      nowUs += 1_000_000;
      tap.received(report(second, false, experience(second * 1_000, 0, 0), Experience.NONE));
      archive.keepUp(agreed(now()), Retention.MAX_AGE, _ -> true);
    }

    assertThat(recordsIn(restarted()))
        .extracting("playedMs", "end")
        .containsExactly(tuple(56_000, "disconnected"));
    restarted().keepUp(agreed(now()), Retention.MAX_AGE, _ -> true);
    assertThat(recordsIn(restarted())).as("after a second crash").hasSize(1);
  }

  @Test
  void noRoundWaitsForADeleteToReachAllFiles() throws IOException {
    ViewingArchive archive = archive(1 << 30);
    watch(archive, "ann");
    Path first = folder.resolve("viewings/2020-03-01-000001.jsonl");
    String full = Files.readString(first).repeat(10_000);
    for (int number = 2; number <= 4; number++) {
      Files.writeString(first.resolveSibling("2020-03-01-00000" + number + ".jsonl"), full);
    }
    delete(Ban.of("ann", Digest.ZERO));

    watch(archive, "bob");
    assertThat(archive.isErasing()).isTrue();
    assertThat(Files.readString(first)).contains("bob");
    delete(Ban.of("bob", Digest.ZERO));
    while (archive.isErasing()) {
      archive.eraseSome();
    }
    assertThat(onDisk()).doesNotContain("ann", "bob");
  }

  @Test
  void whatBidsShowOutlastsACrashAndIsListedAsUnderWayHoweverRareReportsAre() throws IOException {
    ViewingArchive archive = archive(1 << 20);
    ViewingTap tap = reporter("ann");
    tap.received(report(1, false, experience(0, 0, 0), Experience.NONE));
    for (int second = 1; second <= 29; second++) {
      nowUs += 1_000_000;
      tap.received(bid(new Playhead(0, second * 1_000, 0, 40)));
      archive.keepUp(agreed(now()), Retention.MAX_AGE, _ -> true);
      assertThat(site.records())
          .allMatch(new ViewingQuery("", "", now().toEpochMilli(), Long.MAX_VALUE)::matches);
    }

    assertThat(recordsIn(restarted()).getFirst().played()).containsExactly(new Part(0, 25));
  }

  @Test
  void aShortStayWithNoReportKeepsItsPart() {
    ViewingTap tap = reporter("ann");
    nowUs += 3_000_000;
    tap.received(bid(new Playhead(0, 3_000, 0, 12)));
    tap.received(new ViewerMessage.Rest());

    assertThat(site.takeAll()).flatMap(ViewingRecord::played).containsExactly(new Part(0, 3));
  }

  @Test
  void aPieceThatItsFrozenSiteEndsLateDoesNotFollowTheViewing() {
    ViewingTap frozen = connect(site, 42, 0);
    nowUs += 18_000_000;
    frozen.received(bid(new Playhead(0, 18_000, 0, 30)));
    Viewings next = new Viewings("s2", _ -> "", this::now, () -> nowUs, new SimpleMeterRegistry());
    nowUs += 4_000_000;
    connect(next, 42, 22_000).received(report(1, true, experience(22_000, 0, 0), Experience.NONE));
    nowUs += 5_000_000;
    frozen.closed();

    assertThat(
            FoundViewings.join(Stream.of(site, next).flatMap(it -> it.takeAll().stream()).toList()))
        .extracting("site", "playedMs", "end")
        .containsExactly(tuple("s2", 22_000, "left"));
  }

  @Test
  void aLaterLineDoesNotMoveTheStart() {
    List<ViewingRecord> lines = new ArrayList<>();
    for (int number = 1; number <= 2; number++) {
      ViewingTap tap = reporter("ann");
      tap.received(report(number, false, experience(1_000, 0, 0), Experience.NONE));
      tap.closed();
      lines.addAll(site.takeAll());
      nowUs += 30_000_000;
    }

    assertThat(FoundViewings.join(lines))
        .extracting("sn", "started")
        .containsExactly(tuple(2, DAY.toEpochMilli() - 90_000));
  }

  @Test
  void aViewingKeepsTheOrdersOfTheTicketsThatItHasReplaced() {
    List<ViewingRecord> lines = new ArrayList<>();
    int number = 0;
    for (String order : List.of("A-1", "A-2", "A-3", "")) {
      nowUs += 1_000_000;
      ViewingTap tap = reporter("ann");
      tap.soldAs(new Sale(Optional.empty(), ShowRange.WHOLE, order, ""));
      tap.received(report(++number, false, experience(1_000, 0, 0), Experience.NONE));
      lines.addAll(number % 2 == 0 ? site.takeAll() : List.of());
    }

    assertThat(FoundViewings.join(lines))
        .extracting("order", "earlierOrders")
        .containsExactly(tuple("A-3", List.of("A-1", "A-2")));
  }

  @Test
  void aViewingThatEndsWithAMoveCountsIt() {
    ViewingTap tap = reporter("ann");
    tap.received(report(1, false, experience(1_000, 0, 0), Experience.NONE));
    tap.received(new ViewerMessage.Rest());

    assertThat(site.takeAll()).extracting("end", "moves").containsExactly(tuple("moved", 1));
  }

  @ParameterizedTest
  @CsvSource({"900000, 900000, true", "900000, 800000, false", "500000, 900000, false"})
  void aPlayerIsBelievedWithinItsRangeAndTheTimeThatHasPassed(
      long agoMs, int playedMs, boolean believed) {
    ViewingTap tap = reporter("eve");
    tap.soldAs(new Sale(Optional.empty(), new ShowRange(60, 120), "", ""));
    var played =
        new ViewerMessage.Played(
            now().toEpochMilli() - agoMs, List.of(new PlayedParts.Span(0, 900_000)));
    tap.received(
        new Report(42, 1, 0, true, false, experience(playedMs, 0, 0), Experience.NONE, played));

    assertThat(site.takeAll().getFirst().played())
        .isEqualTo(believed ? List.of(new Part(60, 120)) : List.of());
  }

  @Test
  void aDeleteReachesTheSavedViewingsThatAreUnderWay() throws IOException {
    ViewingArchive archive = archive(1 << 20);
    reporter("ann").received(report(1, false, experience(1_000, 0, 0), Experience.NONE));
    archive.keepUp(agreed(now()), Retention.MAX_AGE, _ -> true);
    assertThat(onDisk()).contains("ann");

    delete(Ban.of("ann", Digest.ZERO));
    archive.keepUp(agreed(now()), Retention.MAX_AGE, _ -> true);
    assertThat(onDisk()).doesNotContain("ann");
  }

  @Test
  void recordsWaitForADiskThatTakesNone() throws IOException {
    ViewingArchive archive = archive(1 << 20);
    archive.keepUp(agreed(now()), Retention.MAX_AGE, _ -> true);
    Path obstacle = Files.createFile(folder.resolve("viewings"));
    assertThatIOException().isThrownBy(() -> watch(archive, "ann"));
    assertThatIOException().isThrownBy(() -> watch(archive, "bob"));

    Files.delete(obstacle);
    assertThat(recordsIn(archive)).hasSize(2);
    archive.keepUp(agreed(now()), Retention.MAX_AGE, _ -> true);
    assertThat(recordsIn(restarted())).extracting("viewer").containsExactly("ann", "bob");
  }

  @Test
  void aDeleteNeedsNoRoomForANewFile() throws IOException {
    ViewingArchive archive = archive(1 << 20);
    watch(archive, "ann");
    watch(archive, "bob");
    ViewingFiles.Rewriter full =
        (_, _) -> {
          throw new IOException("No space left on device");
        };
    ViewingFiles files = new ViewingFiles(folder.resolve("viewings"), 1 << 20, full);
    files.eraseSome(files.toErase(), record -> record.viewer().equals("ann"));

    assertThat(onDisk()).doesNotContain("ann");
    assertThat(recordsIn(archive)).extracting("viewer").containsExactly("bob");
  }

  @Test
  void aViewerWhoBrowsesPreviewsForHoursHasARecordOfEach() {
    for (long viewing = 0; viewing < 10_000; viewing++) {
      nowUs += viewing < 100 ? 100_000 : 1_000_000;
      reporter("ann")
          .received(new Report(viewing, 1, 0, true, false, experience(90, 0, 0), Experience.NONE));
    }
    assertThat(site.takeEnded().size()).isEqualTo(10_000);
    assertThat(site.totals().starts()).isEqualTo(10_000);
  }

  @Test
  void aClockThatNobodyConfirmsExpiresNothing() throws IOException {
    watch(archive(1 << 20), "ann");
    InstantSource ahead = InstantSource.fixed(DAY.plus(Duration.ofDays(40)));
    restarted().keepUp(new AgreedClock(ahead, () -> 0), Retention.MAX_AGE, _ -> true);
    assertThat(onDisk()).contains("ann");
  }

  @Test
  void aRecordIsFoundWhateverTimeTheDiskGaveItsFile() throws IOException {
    ViewingArchive archive = archive(1 << 20);
    watch(archive, "ann");
    Files.setLastModifiedTime(
        folder.resolve("viewings/2020-03-01-000001.jsonl"), FileTime.from(DAY.minusSeconds(7_200)));
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    archive.find(new ViewingQuery("", "", DAY.toEpochMilli(), Long.MAX_VALUE), out);
    assertThat(out.toString(StandardCharsets.UTF_8)).contains("ann");
  }

  @Test
  void aViewingThatTheSiteEndsHasWhatWasPlayedSinceItsLastReport() {
    ViewingTap tap = reporter("ann");
    tap.received(report(1, false, experience(100, 0, 0), Experience.NONE));
    for (int ms = 250; ms <= 7_000; ms += 250) {
      nowUs = (1_000 + ms) * 1_000L;
      tap.received(bid(new Playhead(0, ms, 0, 12)));
    }
    tap.told(new Goodbye(Reason.SUPERSEDED, 2, "newer"));
    tap.closed();

    assertThat(site.records())
        .extracting("playedMs", "pt", "bsa", "end")
        .containsExactly(tuple(6_850, 7_000, 0, "superseded"));
  }

  @Test
  void connectionsThatEndBeforeAReportAreListedWithTheirViewing() {
    reporter("ann").closed();
    nowUs += 1_000_000;
    ViewingTap second = reporter("ann");
    second.received(report(1, false, experience(5_000, 0, 0), Experience.NONE));
    second.closed();
    List<ViewingRecord> lines = new ArrayList<>(site.takeAll());
    nowUs += 1_000_000;
    Playhead lost = new Playhead(0, 5_000, 0, 12);
    ViewingTap third =
        site.tap(
            "ann",
            SHOW,
            new Hello(3, 1, Hello.Need.DISPLACED, 10, lost, LINK, Set.of(Ability.REPORT)));
    third.received(bid(new Playhead(0, 5_400, 0, 12)));
    third.closed();
    lines.addAll(site.takeAll());
    assertThat(ViewingPieces.join(lines))
        .extracting("playedMs", "pt")
        .containsExactly(tuple(5_400, 5_400));

    nowUs += 1_000_000;
    reporter("ann").closed();
    lines.addAll(site.takeAll());
    assertThat(ViewingPieces.join(lines)).as("with another player's").hasSize(2);
  }

  /** A site that has just restarted is short of CPU, and so gets no report for 30 s. */
  @ParameterizedTest
  @CsvSource({"0, true, disconnected", "3000, true, disconnected", "8000, false, watching"})
  void aPlayerThatHasGoneBackHomeAndNotReportedThereIsOneViewing(
      int playedMs, boolean closes, String end) {
    ViewingTap away = reporter("ann");
    away.received(report(1, false, experience(5_000, 0, 0), Experience.NONE));
    nowUs += 1_000_000;
    Viewings home = new Viewings("s2", _ -> "", this::now, () -> nowUs, new SimpleMeterRegistry());
    ViewingTap back = connect(home, 42, 5_000);
    nowUs += 100_000;
    away.received(new ViewerMessage.Rest());
    nowUs += playedMs * 1_000L;
    back.received(bid(new Playhead(0, 5_000 + playedMs, 0, 20)));
    if (closes) {
      nowUs += 100_000;
      back.closed();
    }

    List<ViewingRecord> lines = new ArrayList<>(site.takeAll());
    lines.addAll(home.records());
    assertThat(ViewingPieces.join(lines))
        .extracting("sid", "site", "playedMs", "end")
        .containsExactly(tuple("000000000000002a", "s2", 5_000 + playedMs, end));
  }

  @Test
  void aConnectionAfterTheLastReportLeavesItsViewingFinished() {
    reporter("ann")
        .received(new Report(42, 1, 0, true, true, experience(5_000, 0, 0), Experience.NONE));
    List<ViewingRecord> lines = new ArrayList<>(site.takeAll());
    nowUs += 1_000_000;
    connect(site, 42, 5_000).closed();
    lines.addAll(site.takeAll());

    assertThat(ViewingPieces.join(lines)).extracting("end").containsExactly("finished");
  }

  @Test
  void playersThatNeverReportAreAViewingEachHoweverOftenTheyConnect() {
    List<ViewingRecord> lines = new ArrayList<>();
    for (long viewing : new long[] {42, 42, 43}) {
      nowUs += 1_000_000;
      connect(site, viewing, 0).closed();
      lines.addAll(site.takeAll());
    }

    assertThat(ViewingPieces.join(lines)).extracting("mark").containsExactly("00002a", "00002b");
  }

  @Test
  void aReportWhoseConfirmationIsLostWithItsSiteCountsOnce() {
    assertCountsAfterAMove(
        10, 11, _ -> CompletableFuture.failedFuture(new IOException("it is dead")));
  }

  @Test
  void aReportThatASiteCountedBeforeItRestartedCountsOnce() {
    Viewings again = new Viewings("s1", _ -> "", this::now, () -> nowUs, new SimpleMeterRegistry());
    assertCountsAfterAMove(10, 11, answersOf(again));
  }

  @Test
  void aReportWhoseConfirmationIsLostWithItsConnectionCountsOnce() {
    assertCountsAfterAMove(11, 0, answersOf(site));
  }

  private static Function<byte[], CompletableFuture<byte[]>> answersOf(Viewings viewings) {
    HeldReports held = new HeldReports(viewings, (_, _) -> List.of());
    return question ->
        CompletableFuture.completedFuture(
            Json.write(held.answer(Json.read(question, HeldReports.Question.class))));
  }

  private void assertCountsAfterAMove(
      int certainS, int uncertainS, Function<byte[], CompletableFuture<byte[]>> firstSite) {
    SimpleMeterRegistry nextMetrics = new SimpleMeterRegistry();
    reporter("ann").received(report(1, false, experience(10_000, 0, 0), Experience.NONE));
    Viewings next = new Viewings("s2", _ -> "", this::now, () -> nowUs, nextMetrics);
    HeldReports arrivals =
        new HeldReports(next, (_, question) -> List.of(firstSite.apply(question)));
    ViewingTap tap = next.tap("ann", SHOW, hello(Set.of(Ability.REPORT)));
    tap.received(bid(START));
    tap.received(report(2, false, experience(11_000, 0, 0), Experience.NONE));
    arrivals.settle();

    assertThat(site.totals().playedSeconds() + next.totals().playedSeconds())
        .as("seconds played")
        .isEqualTo(certainS);
    assertThat(nextMetrics.counter("lumen.site.uncertain.played.seconds").count())
        .isEqualTo(uncertainS);
    assertThat(site.totals().starts() + next.totals().starts()).isOne();
  }

  @Test
  void anArrivalIsUncertainWholeIfASiteIsSilentAndNoOtherHasTakenAnEarlierReport() {
    Viewings later = new Viewings("s2", _ -> "", this::now, () -> nowUs, new SimpleMeterRegistry());
    HeldReports arrivals =
        new HeldReports(
            site,
            (_, question) ->
                List.of(
                    CompletableFuture.failedFuture(new IOException("it is cut off")),
                    CompletableFuture.completedFuture(
                        Json.write(
                            new HeldReports(later, (_, _) -> List.of())
                                .answer(Json.read(question, HeldReports.Question.class))))));
    Experience here = experience(11_000, 1, 3_000);
    reporter("ann").received(report(2, false, here, experience(1_000, 0, 0)));
    ViewingTap tap = later.tap("ann", SHOW, hello(Set.of(Ability.REPORT)));
    tap.received(bid(START));
    tap.received(report(3, false, experience(12_000, 1, 3_000), here));
    arrivals.settle();

    assertThat(registry.counter("lumen.site.uncertain.played.seconds").count()).isEqualTo(10);
    assertThat(site.totals())
        .isEqualTo(new ExperienceTotals(0, 0, 0, 0, 0, 0, 0, 0, 1, 3, 0, Map.of()));
  }

  @Test
  void aLongStartUpCountsInFullAndAnyCutIsCounted() {
    ViewingTap tap = reporter("ann");
    tap.received(report(1, false, new Experience(79_400, 0, 1, 77_400, 0, 0, 0), Experience.NONE));
    assertThat(site.totals().startupSeconds()).isEqualTo(79.4);
    assertThat(registry.counter("lumen.viewings.doubted").count()).isZero();

    tap.received(
        report(2, false, new Experience(79_400, 100, 50, 77_400, 0, 0, 0), Experience.NONE));
    assertThat(registry.counter("lumen.viewings.doubted").count()).isOne();
  }

  @Test
  void onlyAViewerWhoHasLostItsSiteAndPlaysHereIsARescue() {
    reporter("ann");
    Hello lost = new Hello(2, 1, Hello.Need.DISPLACED, 10, START, LINK);
    site.tap("bob", SHOW, lost).closed();
    ViewingTap tap = site.tap("cyd", SHOW, lost);
    tap.received(bid(START));
    tap.received(bid(START));
    assertThat(site.totals().rescues()).isOne();
  }

  @Test
  void aPlayerThatComesBackAfterItsRecordWasClosedIsCountedOnce() {
    ViewingTap tap = reporter("ann");
    tap.received(report(1, false, experience(10_000, 0, 0), Experience.NONE));
    tap.closed();
    nowUs += 20_000_000;
    assertThat(site.takeEnded()).hasSize(1);
    reporter("ann").received(report(2, false, experience(11_000, 0, 0), Experience.NONE));

    assertThat(site.totals().playedSeconds()).isEqualTo(11);
  }

  @Test
  void aSiteThatStartsWithItsClockBehindFilesTheLastViewingsUnderTheirOwnDate() throws IOException {
    reporter("ann").received(report(1, false, experience(1_000, 0, 0), Experience.NONE));
    archive(1 << 20).keepUp(agreed(now()), Retention.MAX_AGE, _ -> true);

    ViewingArchive next = restarted();
    var slow = new AgreedClock(InstantSource.fixed(now().minus(Duration.ofDays(40))), () -> 0);
    next.keepUp(slow, Retention.MAX_AGE, _ -> false);
    next.keepUp(agreed(now()), Retention.MAX_AGE, _ -> true);

    ByteArrayOutputStream out = new ByteArrayOutputStream();
    next.find(new ViewingQuery("ann", "", now().toEpochMilli() - 60_000, Long.MAX_VALUE), out);
    assertThat(out.toString(StandardCharsets.UTF_8)).hasLineCount(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"left", "superseded"})
  void anEndingIsSavedBeforeTheNextRound(String end) throws IOException {
    ViewingArchive archive = archive(1 << 20);
    List<Boolean> wakes = new ArrayList<>();
    site.onEnd(ending -> wakes.add(archive.noteEnd(ending)));
    List<ViewingTap> taps = List.of(reporter("ann"), reporter("bob"));
    taps.forEach(it -> it.received(report(1, false, experience(1_000, 0, 0), Experience.NONE)));
    archive.keepUp(agreed(now()), Retention.MAX_AGE, _ -> true);

    for (ViewingTap tap : taps) {
      tap.received(report(2, end.equals("left"), experience(2_000, 0, 0), Experience.NONE));
      tap.told(new Goodbye(Reason.SUPERSEDED, 0, "another player"));
      tap.closed();
    }
    assertThat(wakes).as("one save for both").containsExactly(true, false);
    archive.saveEndings();

    assertThat(recordsIn(restarted()))
        .filteredOn(record -> record.sn() == 2)
        .extracting("viewer", "end")
        .containsExactlyInAnyOrder(tuple("ann", end), tuple("bob", end));
  }

  @Test
  void aViewingThatEndsBeforeTheSiteHasHeardTheTitleIsFoundByIt() throws IOException {
    ViewingArchive archive = archive(1 << 20);
    title = "";
    watch(archive, "ann");
    title = "Encore";
    watch(archive, "bob");

    assertThat(recordsIn(archive))
        .extracting("viewer", "title")
        .containsExactly(tuple("ann", "Encore"), tuple("bob", "Encore"));
    assertThat(registry.find("lumen.show.played.seconds").tag("title", "Encore").counters())
        .extracting(Counter::count)
        .containsExactly(1.0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aViewingWhoseFirstReportIsLateIsListedAndOutlastsACrash(boolean reports) throws IOException {
    ViewingArchive archive = archive(1 << 20);
    ViewingTap tap = reporter("ann");
    nowUs += 6_000_000;
    tap.received(bid(new Playhead(0, 5_000, 0, 7)));
    archive.keepUp(agreed(now()), Retention.MAX_AGE, _ -> true);

    assertThat(recordsIn(archive))
        .extracting("playedMs", "end")
        .containsExactly(tuple(5_000, "watching"));
    assertThat(recordsIn(restarted()))
        .extracting("playedMs", "end")
        .containsExactly(tuple(5_000, "disconnected"));

    if (reports) {
      tap.received(report(1, false, experience(5_000, 0, 0), Experience.NONE));
    } else {
      tap.closed();
    }
    assertThat(recordsIn(archive)).extracting("playedMs").containsExactly(5_000);
  }

  @Test
  void aShowsIdIsFoundInUpperCaseToo() throws IOException {
    ViewingArchive archive = archive(1 << 20);
    site.refused("zoë", new Digest(0xabc, 0, 0, 0), "no room");
    archive.finish();
    String id = new Digest(0xabc, 0, 0, 0).toString().toUpperCase(Locale.ROOT);

    ByteArrayOutputStream out = new ByteArrayOutputStream();
    archive.find(new ViewingQuery("", id, 0, Long.MAX_VALUE), out);
    assertThat(out.toString(StandardCharsets.UTF_8)).as("by id").hasLineCount(1);
  }

  @Test
  void aLineOfVersion04OpensWhole() throws IOException {
    String line =
        """
        {"ts":1583064001000,"started":1583064000000,"site":"s1","viewer":"ann","cid":"%s",\
        "title":"Encore","sid":"000000000000002a","sn":3,"msd":300,"played_ms":900,"bsa":1,\
        "bsda":20,"last_stall":1583064000500,"quality_db":38.5,"moves":0,"refusals":2,"pt":900,\
        "mtp":20000,"end":"idle","cause":"silent"}
        """
            .formatted(SHOW);
    Files.writeString(
        Files.createDirectory(folder.resolve("viewings")).resolve("2020-03-01-000001.jsonl"), line);
    assertThat(find(archive(1 << 20), "ann")).isEqualTo(line);
  }

  /** That of a new process, with the same disk. */
  private ViewingArchive restarted() {
    Viewings none = new Viewings("s1", _ -> "", this::now, () -> nowUs, new SimpleMeterRegistry());
    return new ViewingArchive(none, folder.resolve("viewings"), 1 << 20, () -> Erasures.in(log));
  }

  private static AgreedClock agreed(Instant now) {
    AgreedClock clock = new AgreedClock(InstantSource.fixed(now), () -> 0);
    clock.agreeWith(List.of());
    return clock;
  }

  private static List<ViewingRecord> recordsIn(ViewingArchive archive) throws IOException {
    return find(archive, "")
        .lines()
        .map(line -> Json.read(line.getBytes(StandardCharsets.UTF_8), ViewingRecord.class))
        .toList();
  }

  private ViewingArchive archive(long maxBytes) {
    return new ViewingArchive(site, folder.resolve("viewings"), maxBytes, () -> Erasures.in(log));
  }

  private void watch(ViewingArchive archive, String viewer) throws IOException {
    reporter(viewer).received(report(1, true, experience(1_000, 0, 0), Experience.NONE));
    archive.keepUp(agreed(now()), Retention.MAX_AGE, _ -> true);
  }

  private static String find(ViewingArchive archive, String viewer) throws IOException {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    archive.find(new ViewingQuery(viewer, "Encore", 0, Long.MAX_VALUE), out);
    return out.toString(StandardCharsets.UTF_8);
  }

  private String onDisk() throws IOException {
    StringBuilder text = new StringBuilder();
    try (Stream<Path> files = Files.list(folder.resolve("viewings"))) {
      for (Path file : files.filter(it -> !it.endsWith("erased")).toList()) {
        text.append(Files.readString(file));
      }
    }
    return text.toString();
  }

  private Instant now() {
    return DAY.plusMillis(nowUs / 1_000);
  }

  private ViewingTap reporter(String viewer) {
    ViewingTap tap = site.tap(viewer, SHOW, hello(Set.of(Ability.REPORT)));
    tap.received(bid(START));
    return tap;
  }

  /** As a player does that is free to choose its site. */
  private static ViewingTap connect(Viewings at, long viewing, int positionMs) {
    Playhead playhead = new Playhead(0, positionMs, 0, 20);
    Hello hello = new Hello(3 * Hello.MARKS + viewing, 1, Hello.Need.NEWCOMER, 10, playhead, LINK);
    ViewingTap tap = at.tap("ann", SHOW, hello.and(Ability.REPORT));
    tap.received(bid(playhead));
    return tap;
  }

  private static Hello hello(Set<Ability> abilities) {
    return new Hello(1, 1, Hello.Need.NEWCOMER, 10, START, LINK, abilities);
  }

  private static Bid bid(Playhead playhead) {
    return new Bid(1, false, playhead, LINK, 5, Pose.FRONT, List.of());
  }

  private static Report report(int number, boolean leaving, Experience total, Experience counted) {
    return new Report(42, number, 90_000, leaving, false, total, counted);
  }

  /** At 40 dB. */
  private static Experience experience(int playedMs, int stalls, int stalledMs) {
    return new Experience(300, playedMs, stalls, stalledMs, 0, playedMs, playedMs * 4_000L);
  }

  private void delete(Ban... bans) {
    BanViewers.inBatches(List.of(bans), false).forEach(it -> it.proposeTo(log).join().orThrow());
  }
}
