package com.lumendome.lab.viewer;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.lab.report.FailoverTimes;
import com.lumendome.lab.report.Percentiles;
import com.lumendome.lab.report.Report;
import com.lumendome.lab.report.Reports;
import com.lumendome.lab.report.Scores;
import com.lumendome.lab.report.SiteTally;
import com.lumendome.lab.report.TraceTally;
import com.lumendome.lab.scenario.Fault;
import com.lumendome.media.Bytes;
import com.lumendome.media.Digest;
import com.lumendome.media.Manifest;
import com.lumendome.media.Pose;
import com.lumendome.protocol.Hello;
import com.lumendome.protocol.LinkReport;
import com.lumendome.protocol.Playhead;
import com.lumendome.protocol.SiteMessage;
import com.lumendome.protocol.SiteMessage.Standing;
import com.lumendome.protocol.ViewerMessage.Bid;
import com.lumendome.protocol.ViewerMessage.Upload;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;

class TimersTest {
  private static final LinkReport LINK = new LinkReport(0, 0, 0);
  private static final SiteMessage WELCOME =
      new SiteMessage.Welcome("", 1, new Manifest("t", 99, 1, Digest.ZERO));
  private static final SiteMessage BASE =
      new SiteMessage.BasePiece(0, 0, new Bytes(ByteBuffer.allocate(1)));

  private final Scores scores = new Scores();
  private final RegrantTimer regrants = new RegrantTimer(scores.site("A"), _ -> 2_000);
  private final MoveTimer moves = new MoveTimer(scores);

  @Test
  void aRegrantRunsFromThePoseToTheFirstOutcomeOfItsBidLessTheRoundTrip() {
    regrants.dialed(0, "A", hello(0), 0);
    regrants.arrived(0, beat(0, Standing.SEATED), 0);
    regrants.sent(0, bid(1, 0), 0);
    regrants.posed(new Pose(14.9, 0), 1_000);
    regrants.posed(new Pose(15.1, 0), 2_000);
    regrants.sent(0, bid(2, 15.1), 3_000);
    regrants.arrived(0, beat(1, Standing.SEATED), 5_000);
    regrants.arrived(0, beat(2, Standing.SEATED), 9_000);
    regrants.arrived(0, new SiteMessage.Grant(1, 0, 1, 1), 9_000);

    assertThat(Reports.of(scores).regrantMs()).isEqualTo(new SiteTally.Regrant(5, 5, 5, 1, 1, 0));
  }

  @Test
  void theCrowdsLatenessAndTheFirstNewTileAreGivenBesideARegrant() {
    regrants.dialed(0, "A", hello(0), 0);
    regrants.arrived(0, new SiteMessage.Beat(0, 0, 0, Standing.SEATED, false), 1_000);
    regrants.sent(0, bid(1, 0), 1_000);
    regrants.posed(new Pose(20, 0), 10_000);
    regrants.sent(0, bid(2, 20), 10_000);
    regrants.sentLate(0, 2, 7_000);
    regrants.arrived(0, piece(0), 20_000);
    regrants.readLate(30_000);
    regrants.arrived(0, new SiteMessage.Beat(40_000, 2, 0, Standing.SEATED, false), 52_000);
    regrants.arrived(0, piece(1), 53_000); // the end of a tile from before the turn
    regrants.arrived(0, piece(0), 60_000);
    regrants.arrived(0, piece(1), 72_000);

    Report report = Reports.of(scores);
    assertThat(report.regrantMs().max()).isEqualTo(40);
    assertThat(report.regrantPartsMs())
        .isEqualTo(new SiteTally.RegrantParts(all(7 + 11), all(40 - 18), all(60), 0));
  }

  @Test
  void aChunkIsTimedFromItsFirstUpload() {
    SaveTimer saves = new SaveTimer(scores.traces());
    saves.sent(0, new Upload(new byte[] {1}), 1_000);
    saves.sent(0, new Upload(new byte[] {2}), 2_000);
    saves.sent(1, new Upload(new byte[] {1}), 5_000);
    saves.saved(Digest.of(new byte[] {1}), 8_000);
    scores.traces().left(1, 1);

    assertThat(Reports.of(scores).traces()).isEqualTo(new TraceTally.Figures(2, 0.5, all(7)));
  }

  private static Percentiles all(double ms) {
    return new Percentiles(ms, ms, ms);
  }

  /** Half of a tile. */
  private static SiteMessage piece(int offset) {
    return new SiteMessage.TilePiece(
        1, 0, 0, 1, 2, offset, List.of(), new Bytes(ByteBuffer.allocate(1)));
  }

  @Test
  void anEmptyOutcomeIsNoGrantAndALostSeatIsNoOutcome() {
    regrants.dialed(0, "A", hello(0), 0);
    regrants.arrived(0, beat(0, Standing.SEATED), 0);
    regrants.sent(0, bid(1, 0), 0);
    for (int bid = 2; bid <= 3; bid++) {
      regrants.posed(new Pose(20 * bid, 0), 0);
      regrants.sent(0, bid(bid, 20 * bid), 0);
    }
    regrants.arrived(0, beat(2, Standing.SEATED), 3_000);
    regrants.arrived(0, beat(3, Standing.WAITING), 4_000);

    assertThat(Reports.of(scores).regrantMs()).isEqualTo(new SiteTally.Regrant(1, 1, 1, 1, 0, 1));
  }

  @Test
  void aViewerResumesWithItsFirstBaseBytesAndMayBeGrantedOnceSeated() {
    FailoverTimes failover = failOver(7);

    assertThat(failover.resumeMs().max()).isEqualTo(8);
    assertThat(failover.grantMs().max()).isEqualTo(15);
  }

  @Test
  void withAFullBufferAdmissionIsEnough() {
    assertThat(failOver(8).resumeMs().max()).isEqualTo(7);
  }

  private FailoverTimes failOver(int bufferedSegments) {
    moves.dialed(0, "A", hello(0), 0);
    moves.arrived(0, WELCOME, 100);
    moves.sent(0, bid(1, 0), 100);
    moves.dialed(1, "B", hello(bufferedSegments), 6_000);
    moves.arrived(1, WELCOME, 8_000);
    moves.arrived(1, beat(0, Standing.WAITING), 9_000);
    moves.arrived(1, BASE, 9_000);
    moves.sent(1, bid(1, 0), 9_000);
    moves.arrived(1, beat(1, Standing.SEATED), 16_000);
    moves.left(20_000);
    return Reports.of(scores, new Fault.Crash(1_000, "A")).failover();
  }

  private static Hello hello(int bufferedSegments) {
    return new Hello(1, 1, Hello.Need.DISPLACED, 8, new Playhead(0, 0, 0, bufferedSegments), LINK);
  }

  private static SiteMessage beat(int echo, Standing standing) {
    return new SiteMessage.Beat(0, echo, 0, standing, false);
  }

  private static Bid bid(int number, double yawDeg) {
    return new Bid(
        number, false, new Playhead(0, 0, 0, 0), LINK, 5, new Pose(yawDeg, 0), List.of());
  }
}
