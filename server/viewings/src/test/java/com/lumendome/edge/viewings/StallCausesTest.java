package com.lumendome.edge.viewings;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.lumendome.edge.cache.machine.port.BaseSupply;
import com.lumendome.edge.viewings.archive.FoundViewings;
import com.lumendome.edge.viewings.archive.RecordedStall;
import com.lumendome.edge.viewings.archive.StallHistory;
import com.lumendome.edge.viewings.archive.ViewingRecord;
import com.lumendome.host.Json;
import com.lumendome.media.Digest;
import com.lumendome.media.Pose;
import com.lumendome.protocol.Ability;
import com.lumendome.protocol.Experience;
import com.lumendome.protocol.Hello;
import com.lumendome.protocol.LinkReport;
import com.lumendome.protocol.Playhead;
import com.lumendome.protocol.ViewerMessage.Bid;
import com.lumendome.protocol.ViewerMessage.Report;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class StallCausesTest {
  private static final Digest SHOW = new Digest(1, 2, 3, 4);
  private static final int SEGMENTS = 60;
  private static final Playhead WELL = new Playhead(0, 20_000, 0, 30);
  private static final Playhead STARVED = new Playhead(0, 30_000, 0, 30);

  private long nowUs;
  private long written;
  private long received;
  private int reports;
  private Experience total = Experience.NONE;
  private BaseSupply.Wait wait = BaseSupply.Wait.NOTHING;
  private final SiteInsight insight =
      new SiteInsight((_, segment) -> new BaseSupply(wait, 150_000, segment >= SEGMENTS), 0);
  private final Viewings first = site("s1");
  private final Viewings second = site("s2");
  private ViewingTap tap = connect(first, WELL);

  @Test
  void eachStallOfAViewingGetsTheCauseThatEndedJustBeforeItsReport() {
    for (BaseSupply.Wait fault : BaseSupply.Wait.values()) {
      wait = fault;
      bidFor(3, STARVED);
      wait = BaseSupply.Wait.NOTHING;
      bidFor(1, WELL);
      report(1, 1_000);
      bidFor(10, WELL);
    }
    written += 50_000;
    bidFor(3, STARVED);
    report(1, 500);
    report(0, 1_500);
    assertThat(whole().stalls())
        .extracting("cause", "ms")
        .containsExactly(
            tuple("site", 1_000),
            tuple("disk", 1_000),
            tuple("origin", 1_000),
            tuple("link", 2_000));
  }

  @Test
  void aSilenceIsTheSitesIfItsLoopStoodStillAndElseTheLinks() {
    nowUs += 12_000_000;
    bidFor(1, STARVED);
    report(1, 2_000);
    pass(12);
    bidFor(1, STARVED);
    report(1, 2_000);
    assertThat(whole().stalls()).extracting("cause").containsExactly("site", "link");
  }

  @Test
  void aStallThatAViewerBringsAlongHasTheCauseThatItsLastSiteSaw() {
    pass(12);
    tap.closed();
    arriveStalled();
    assertThat(whole().stalls()).extracting("cause", "ms").containsExactly(tuple("link", 2_000));
  }

  @Test
  void ifThatSiteSawNothingItHasCrashed() {
    written = 700;
    report(0, 0);
    pass(12);
    arriveStalled();
    assertThat(whole().stalls()).extracting("cause").containsExactly("site");
    assertThat(whole().bytes()).isEqualTo(1_000);
  }

  @Test
  void theEndOfTheShowIsNoCauseOfAnEarlierStall() {
    arriveStalled();
    bidFor(20, WELL);
    wait = BaseSupply.Wait.DISK;
    bidFor(2, new Playhead(0, 59_000, 0, SEGMENTS));
    report(0, 0);
    tap.closed();
    assertThat(whole().stalls()).extracting("cause").containsExactly("site");
  }

  @Test
  void aStallThatTwoSitesHearOfIsOne() {
    wait = BaseSupply.Wait.SOURCES;
    bidFor(3, STARVED);
    report(1, 500);
    wait = BaseSupply.Wait.NOTHING;
    tap = connect(second, STARVED);
    report(0, 4_000);
    assertThat(whole().stalls()).extracting("cause", "ms").containsExactly(tuple("origin", 4_500));
  }

  @Test
  void aSlowRecoveryAndALateReportDoNotTakeTheBlame() {
    wait = BaseSupply.Wait.SOURCES;
    bidFor(3, STARVED);
    wait = BaseSupply.Wait.NOTHING;
    bidFor(25, new Playhead(0, 30_000, 0, 31));
    report(1, 3_000);
    assertThat(whole().stalls()).extracting("cause").containsExactly("origin");
  }

  @Test
  void aNewcomerWhoCannotBidForLackOfTheShowWaitsForTheOrigin() {
    wait = BaseSupply.Wait.SOURCES;
    Playhead start = new Playhead(0, 0, 2_000, 0);
    tap =
        first.tap(
            "ann",
            SHOW,
            new Hello(
                1,
                1,
                Hello.Need.NEWCOMER,
                10,
                start,
                bid(start).link(),
                Set.of(Ability.REPORT, Ability.WAIT)));
    pass(4);
    report(1, 2_000);
    assertThat(whole().stalls()).extracting("cause").containsExactly("origin");
  }

  @Test
  void aLineIsBoundedAndStillAddsUp() {
    for (int stall = 0; stall < 500; stall++) {
      bidFor(1, STARVED);
      report(1, 300);
    }
    assertThat(whole().stalls()).hasSize(StallHistory.MAX_IN_A_LINE);
    assertThat(whole().stalls().stream().mapToInt(RecordedStall::ms).sum()).isEqualTo(150_000);
  }

  @Test
  void aLineOfAnEarlierReleaseHasNoBytesAndNoCauses() {
    String line =
        """
        {"ts":9,"started":1,"site":"s1","viewer":"ann","cid":"%s","title":"Encore","sid":"2a",
         "sn":3,"msd":300,"played_ms":8000,"bsa":1,"bsda":900,"last_stall":5,"quality_db":38.0,
         "moves":0,"refusals":0,"pt":8000,"mtp":20000,"end":"left","cause":null}"""
            .formatted(SHOW);
    ViewingRecord old = Json.read(line.getBytes(UTF_8), ViewingRecord.class);
    assertThat(FoundViewings.join(List.of(old)).getFirst())
        .extracting("bsda", "bytes", "stalls")
        .containsExactly(900, null, List.of());
  }

  private void arriveStalled() {
    written = 300;
    received = 300;
    tap = connect(second, STARVED);
    report(1, 2_000);
  }

  private ViewingRecord whole() {
    return FoundViewings.join(
            Stream.of(first, second)
                .flatMap(site -> site.records().stream())
                .map(line -> Json.read(Json.write(line), ViewingRecord.class))
                .toList())
        .getFirst();
  }

  private Viewings site(String id) {
    Viewings site =
        new Viewings(
            id,
            _ -> "",
            () -> Instant.ofEpochMilli(nowUs / 1_000),
            () -> nowUs,
            new SimpleMeterRegistry());
    site.explainStallsWith(insight);
    return site;
  }

  private ViewingTap connect(Viewings site, Playhead at) {
    ViewingTap opened =
        site.tap(
            "ann",
            SHOW,
            new Hello(1, 1, Hello.Need.DISPLACED, 10, at, bid(at).link(), Set.of(Ability.REPORT)));
    opened.countBytesWith(() -> written);
    opened.received(bid(at));
    return opened;
  }

  private Bid bid(Playhead at) {
    return new Bid(1, false, at, new LinkReport(2_500_000, 20, received), 5, Pose.FRONT, List.of());
  }

  private void bidFor(int seconds, Playhead at) {
    for (int second = 0; second < seconds; second++) {
      pass(1);
      tap.received(bid(at));
    }
  }

  private void pass(int seconds) {
    for (int tick = 0; tick < 40 * seconds; tick++) {
      nowUs += 25_000;
      insight.ran(nowUs);
    }
  }

  private void report(int stalls, int stalledMs) {
    Experience before = total;
    total =
        new Experience(
            300, 30_000, total.stalls() + stalls, total.stalledMs() + stalledMs, 0, 0, 0);
    tap.received(new Report(42, ++reports, 90_000, false, false, total, before));
  }
}
