package com.lumendome.edge.viewings;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.lumendome.config.Settings;
import com.lumendome.config.SiteSpec;
import com.lumendome.edge.viewings.archive.ExperienceTotals;
import com.lumendome.edge.viewings.archive.FoundViewings;
import com.lumendome.edge.viewings.archive.ViewingRecord;
import com.lumendome.host.Json;
import com.lumendome.keys.LocalCluster;
import com.lumendome.media.Digest;
import com.lumendome.media.Pose;
import com.lumendome.protocol.Ability;
import com.lumendome.protocol.Experience;
import com.lumendome.protocol.Hello;
import com.lumendome.protocol.LinkReport;
import com.lumendome.protocol.Playhead;
import com.lumendome.protocol.ViewerMessage.Bid;
import com.lumendome.protocol.ViewerMessage.Report;
import com.lumendome.protocol.ViewerMessage.Rest;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToDoubleFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One viewer goes between seven sites in a ring. Its nth report has played n seconds. */
class HeldReportsTest {
  private static final List<SiteSpec> SPECS =
      LocalCluster.of(Settings.defaults(Path.of("unused")), 7, 7100).sites();
  private static final LinkReport LINK = new LinkReport(2_500_000, 20, 0);
  private static final Playhead START = new Playhead(0, 0, 1_000, 0);

  private record Site(Viewings viewings, HeldReports held) {}

  private final Map<String, Site> sites = new TreeMap<>();
  private final Set<String> silent = new HashSet<>();
  private final List<String> asked = new ArrayList<>();

  private long nowUs;

  HeldReportsTest() {
    for (SiteSpec spec : SPECS) {
      Viewings viewings =
          new Viewings(
              spec.id(), _ -> "", () -> Instant.EPOCH, () -> nowUs, new SimpleMeterRegistry());
      HeldReports.Sites others =
          (ring, question) ->
              ring.around(spec.id(), SPECS).stream().map(id -> ask(id, question)).toList();
      sites.put(spec.id(), new Site(viewings, new HeldReports(viewings, others)));
    }
    nowUs = 3_600_000_000L;
  }

  @ParameterizedTest
  @ValueSource(strings = {"s2", "s3", "s4"})
  void aReportCountsOnceHoweverFarItsViewerMoves(String next) {
    read("s1", 1);
    read(next, 2);
    assertSettlesAt(2);
  }

  @Test
  void aViewerThatHopsFasterThanTheSitesAskIsCountedOnce() {
    for (int number = 1; number <= 6; number++) {
      read(number % 2 == 1 ? "s1" : "s2", number);
    }
    assertSettlesAt(6);
  }

  @Test
  void aReportThatIsReadAfterTheNextSiteHasAskedIsLeftToThatSite() {
    read("s2", 2);
    assertSettlesAt(2);
    read("s1", 1);
    assertSettlesAt(2);
    read("s1", 3);
    assertSettlesAt(3);
  }

  @Test
  void aPausedViewersMovesCountOnce() {
    List<String> way = List.of("s3", "s1", "s2");
    for (int moves = 0; moves < way.size(); moves++) {
      read(
          way.get(moves),
          moves + 1,
          new Experience(300, 1_000, 0, 0, moves, 0, 0),
          Experience.NONE);
    }
    assertSettlesAt(1);
    assertThat(sum(ExperienceTotals::moves)).isEqualTo(2);
  }

  @Test
  void aStallThatOutlastsItsLastReportCountsAsItsRecordHasIt() {
    stallUntilCutOff("s1");
    assertThat(sites.get("s1").viewings().records()).extracting("bsda").containsExactly(12_300);
    assertThat(sum(ExperienceTotals::stalledSeconds)).isCloseTo(12.3, within(1e-9));
  }

  @ParameterizedTest
  @ValueSource(strings = {"s1", "s2", "s4"})
  void andCountsOnceIfItsViewerTellsOfItLater(String next) {
    stallUntilCutOff("s1");
    read(next, 2, new Experience(300, 1_000, 1, 13_000, 0, 0, 0), Experience.NONE);
    assertSettlesAt(1);
    assertThat(sum(ExperienceTotals::stalledSeconds)).isCloseTo(13, within(1e-9));
    assertThat(sum(ExperienceTotals::stalls)).isOne();
  }

  @Test
  void orHasToldAnotherSiteAlready() {
    ViewingTap stalled = stall("s1");
    read("s2", 2, new Experience(300, 1_000, 1, 13_000, 0, 0, 0), Experience.NONE);
    assertSettlesAt(1);
    stalled.closed();
    assertThat(sum(ExperienceTotals::stalledSeconds)).isCloseTo(13, within(1e-9));
  }

  @Test
  void aViewingHasOneNumberAtEverySiteAndKeepsItForAWhileAfterAMove() {
    ViewingTap first = bidding("s1");
    ViewingTap second = bidding("s2");
    first.received(new Report(42, 1, 90_000, false, false, total(1), Experience.NONE));
    long[] numbers = audience("s1").playing();
    assertThat(numbers).hasSize(1);
    nowUs += 4_999_999;
    assertThat(audience("s2").unnamed()).as("it may still count at s1").isZero();
    nowUs++;
    assertThat(audience("s2").unnamed()).isOne();

    second.received(new Report(42, 2, 90_000, false, false, total(2), Experience.NONE));
    first.received(new Rest());
    assertThat(audience("s2").playing()).isEqualTo(numbers);
    assertThat(audience("s2").unnamed()).isZero();
    assertThat(audience("s1").playing()).isEmpty();
    assertThat(audience("s1").moved()).isEqualTo(numbers);

    second.closed();
    assertThat(audience("s2").playing()).isEmpty();
    assertThat(audience("s2").moved()).as("it may be dialing again").isEqualTo(numbers);
    nowUs += 3_000_000;
    assertThat(audience("s1").moved()).isEmpty();
    assertThat(audience("s2").moved()).isEmpty();

    bidding("s3").received(new Report(42, 3, 90_000, true, false, total(3), Experience.NONE));
    assertThat(audience("s3").playing()).isEmpty();
    assertThat(audience("s3").moved()).as("it has said that it leaves").isEmpty();
  }

  @Test
  void aViewingHasThatNumberFromItsFirstBidIfItsHelloHasItsMark() {
    read("s1", 1);
    Hello hello =
        new Hello(
            3 * Hello.MARKS + 42, 1, Hello.Need.DISPLACED, 10, START, LINK, Set.of(Ability.REPORT));
    ViewingTap tap = sites.get("s2").viewings().tap("ann", new Digest(1, 2, 3, 4), hello);
    tap.received(new Bid(1, false, START, LINK, 5, Pose.FRONT, List.of()));
    assertThat(audience("s2").playing()).hasSize(1).isEqualTo(audience("s1").playing());
  }

  @Test
  void thatNumberCannotBeMadeFromANameAndAMarkWithoutTheSitesSecret() {
    sites.get("s1").viewings().audience().hideNamesBehind("the cluster's");
    read("s1", 1);
    Hello hello =
        new Hello(
            3 * Hello.MARKS + 42, 1, Hello.Need.DISPLACED, 10, START, LINK, Set.of(Ability.REPORT));
    ViewingTap guess = sites.get("s2").viewings().tap("ann", new Digest(1, 2, 3, 4), hello);
    guess.received(new Bid(1, false, START, LINK, 5, Pose.FRONT, List.of()));

    assertThat(audience("s1").playing()).hasSize(1);
    assertThat(audience("s2").playing()).hasSize(1).isNotEqualTo(audience("s1").playing());
  }

  @Test
  void aMovedViewingsLastStallIsTheLastThatAnySiteHeardOf() {
    Experience stalled = new Experience(300, 1_000, 2, 900, 0, 0, 0);
    read("s1", 1, stalled, Experience.NONE);
    read("s2", 2, stalled, stalled);
    List<ViewingRecord> lines =
        sites.values().stream().flatMap(site -> site.viewings().records().stream()).toList();
    assertThat(FoundViewings.join(lines)).extracting("lastStall").containsExactly(0L);
  }

  @Test
  void aMoveBetweenNeighborsTroublesNoOtherSite() {
    read("s1", 1);
    read("s2", 2);
    assertSettlesAt(2);
    assertThat(asked).containsExactly("s1", "s3");
  }

  @Test
  void aFailoverTroublesNoSiteBeyondTwoHops() {
    silent.add("s1");
    read("s2", 2, new Experience(300, 2_000, 1, 500, 0, 0, 0), Experience.NONE);
    sites.get("s2").held().settle();
    assertThat(sum(ExperienceTotals::uncertainStalls)).isOne();
    assertThat(asked).containsExactly("s1", "s3", "s4", "s7");
  }

  @Test
  void theAnswerOfAnEarlierReleaseIsRead() {
    String old =
        "{\"totals\":{\"7\":%s},\"adjacent\":[]}"
            .formatted(new String(Json.write(total(1)), UTF_8));
    assertThat(Json.read(old.getBytes(UTF_8), HeldReports.Answer.class).totals())
        .isEqualTo(Map.of(7L, total(1)));
  }

  static LongStream seeds() {
    return LongStream.range(0, 300);
  }

  /** Reports are lost, or read late and in any order, and so are their confirmations. */
  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void everySecondCountsOnceWhileAllSitesAnswer(long seed) {
    Random random = new Random(seed);
    List<String> ids = SPECS.stream().map(SiteSpec::id).limit(2 + random.nextInt(6)).toList();
    List<Runnable> late = new ArrayList<>();
    Experience confirmed = Experience.NONE;
    String site = "s1";
    for (int number = 1; number < 40; number++) {
      site = random.nextInt(3) == 0 ? site : ids.get(random.nextInt(ids.size()));
      Runnable report = sent(site, number, total(number), confirmed);
      switch (random.nextInt(6)) {
        case 0, 1 -> late.add(report);
        case 2 -> {
          report.run();
          confirmed = total(number);
        }
        default -> report.run();
      }
      if (!late.isEmpty() && random.nextInt(4) == 0) {
        late.remove(random.nextInt(late.size())).run();
      }
      for (Site each : sites.values()) {
        if (number % LastReports.MOST_STAYS == 0 || random.nextInt(4) == 0) {
          each.held().settle();
        }
      }
    }
    read(site, 40, total(40), confirmed);
    assertSettlesAt(40);
  }

  private void assertSettlesAt(int seconds) {
    sites.values().forEach(site -> site.held().settle());
    assertThat(sum(ExperienceTotals::playedSeconds)).as("seconds played").isEqualTo(seconds);
    assertThat(sum(ExperienceTotals::starts)).as("starts").isOne();
  }

  private double sum(ToDoubleFunction<ExperienceTotals> figure) {
    return sites.values().stream().map(it -> it.viewings().totals()).mapToDouble(figure).sum();
  }

  /** The player has had no confirmation. */
  private void read(String site, int number) {
    read(site, number, total(number), Experience.NONE);
  }

  private void read(String site, int number, Experience total, Experience confirmed) {
    sent(site, number, total, confirmed).run();
  }

  private Runnable sent(String site, int number, Experience total, Experience confirmed) {
    ViewingTap tap = bidding(site);
    return () -> tap.received(new Report(42, number, 90_000, false, false, total, confirmed));
  }

  private ViewingTap bidding(String site) {
    Hello hello = new Hello(1, 1, Hello.Need.NEWCOMER, 10, START, LINK, Set.of(Ability.REPORT));
    ViewingTap tap = sites.get(site).viewings().tap("ann", new Digest(1, 2, 3, 4), hello);
    tap.received(new Bid(1, false, START, LINK, 5, Pose.FRONT, List.of()));
    return tap;
  }

  /** It reports the first 2.3 s of a stall, and only its bids show the next 10 s. */
  private ViewingTap stall(String site) {
    ViewingTap tap = bidding(site);
    Bid starved = new Bid(1, false, new Playhead(0, 1_000, 0, 1), LINK, 5, Pose.FRONT, List.of());
    nowUs += 4_300_000;
    tap.received(starved);
    Experience told = new Experience(300, 1_000, 1, 2_300, 0, 0, 0);
    tap.received(new Report(42, 1, 90_000, false, false, told, Experience.NONE));
    tap.received(starved);
    nowUs += 10_000_000;
    tap.received(starved);
    return tap;
  }

  private void stallUntilCutOff(String site) {
    stall(site).closed();
  }

  private PresentViewings.Snapshot audience(String site) {
    return sites.get(site).viewings().audience().snapshot();
  }

  private static Experience total(int seconds) {
    return new Experience(300, seconds * 1_000, 0, 0, 0, 0, 0);
  }

  private CompletableFuture<byte[]> ask(String site, byte[] question) {
    asked.add(site);
    return silent.contains(site)
        ? CompletableFuture.failedFuture(new IOException("it is silent"))
        : CompletableFuture.completedFuture(
            Json.write(
                sites.get(site).held().answer(Json.read(question, HeldReports.Question.class))));
  }
}
