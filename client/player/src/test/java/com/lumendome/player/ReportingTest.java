package com.lumendome.player;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.lumendome.media.Grid;
import com.lumendome.player.PlayerRig.Socket;
import com.lumendome.protocol.Experience;
import com.lumendome.protocol.SiteMessage.Goodbye;
import com.lumendome.protocol.SiteMessage.Pace;
import com.lumendome.protocol.SiteMessage.Psnrs;
import com.lumendome.protocol.SiteMessage.Reason;
import com.lumendome.protocol.SiteMessage.ReportTaken;
import com.lumendome.protocol.SiteMessage.Slowness;
import com.lumendome.protocol.ViewerMessage.Report;
import java.util.Arrays;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class ReportingTest {
  private final PlayerRig rig = new PlayerRig(1, "home");
  private final Socket site = rig.last();

  @Test
  void aSiteThatDoesNotAskGetsNoReport() {
    site.welcome().base(0, 10);
    rig.runTo(5_000);
    rig.player.leave(rig.nowUs);
    assertThat(site.sent(Report.class)).isEmpty();
  }

  @Test
  void aStallIsReportedAndOnlyWhatASiteHasTakenIsConfirmed() {
    byte[] table = new byte[Psnrs.ENTRIES];
    Arrays.fill(table, (byte) (4 * 33));
    rig.runTo(400);
    site.welcome().base(0, 1).say(new ReportTaken(0)).say(new Psnrs(0, table));
    rig.runTo(1_000);
    Report first = site.sent(Report.class).getLast();
    assertThat(first.total()).isEqualTo(new Experience(430, 0, 0, 0, 0, 0, 0));
    site.say(new ReportTaken(first.number()));

    rig.runTo(3_400);
    assertThat(site.sent(Report.class).getLast().total().stalls()).isOne();
    site.base(1, 10);
    rig.runTo(4_430);
    rig.player.leave(rig.nowUs);

    Report last = site.sent(Report.class).getLast();
    assertThat(last.leaving()).isTrue();
    assertThat(last.confirmed()).isEqualTo(first.total());
    assertThat(last.total())
        .extracting("playedMs", "stalls", "stalledMs")
        .containsExactly(2_000, 1, 430);
    assertThat(last.total().quality()).isPositive().isEqualTo(3_300L * last.total().scoredMs());
  }

  @ParameterizedTest
  @EnumSource(Reason.class)
  void aGoodbyeIsAnsweredWithAReportOfAllThatWasPlayed(Reason reason) {
    site.welcome().base(0, 10).say(new ReportTaken(0));
    rig.runTo(7_000);
    assertThat(site.sent(Report.class).getLast().total().playedMs()).isZero();

    site.say(new Goodbye(reason, 1L << 40, "go"));
    assertThat(site.sent(Report.class).getLast().total().playedMs()).isEqualTo(5_000);
  }

  /** Level 0 has 30 dB, and level 5 has 45. No level stands for a blank screen. */
  @ParameterizedTest
  @CsvSource({"72, 5, 45", "72, 0, 30", "0, 0, 20"})
  void theQualityIsThatOfWhatWasDrawnWhateverHasArrived(int tiles, byte level, int db) {
    byte[] table = new byte[Psnrs.ENTRIES];
    for (int at = 0; at < table.length; at++) {
      table[at] = (byte) (4 * (30 + 3 * (at / Grid.TILES)));
    }
    site.welcome().base(0, 10).say(new ReportTaken(0)).say(new Psnrs(0, table));
    for (int tile = 0; tile < Grid.TILES; tile++) {
      site.say(PlayerRig.SHOW.sharp(0, tile, 3));
    }
    rig.drawnLevels = new byte[tiles];
    Arrays.fill(rig.drawnLevels, level);
    rig.runTo(2_900);
    rig.player.leave(rig.nowUs);

    Experience total = site.sent(Report.class).getLast().total();
    assertThat(total.quality()).isPositive().isEqualTo(100L * db * total.scoredMs());
  }

  @Test
  void aPlayerThatCannotShowTheFilmSendsNothingThatASiteCouldTakeForAStall() {
    rig.whyUnplayable = Optional.of("no decoder");
    rig.runTo(2_400);
    site.welcome().say(new ReportTaken(0));
    rig.runTo(5_000);

    assertThat(site.sent).isEmpty();
    assertThat(rig.failures)
        .extracting(PlayerException::kind, PlayerException::getMessage)
        .containsExactly(tuple(PlayerException.Kind.UNSUPPORTED_CODEC, "no decoder"));
  }

  @Test
  void aStartThatIsPutOffAndBroughtBackIsNoStallAndStillCountsAsStartUp() {
    rig.player.shiftStart(1_500_000, 0);
    site.welcome().say(new ReportTaken(0));
    rig.runTo(3_000);
    site.base(0, 10);
    rig.player.shiftStart(-1_500_000, rig.nowUs);
    rig.runTo(4_030);
    rig.player.leave(rig.nowUs);

    assertThat(site.sent(Report.class).getLast().total())
        .isEqualTo(new Experience(3_030, 1_000, 0, 0, 0, 0, 0));
  }

  @Test
  void aSiteThatKeepsThePlayerWaitingHearsOfTheLateStartWhenItAsks() {
    rig.runTo(3_000);
    site.say(new ReportTaken(0));
    rig.runTo(3_100);
    Report first = site.sent(Report.class).getLast();
    assertThat(first.total()).extracting("stalls", "stalledMs").containsExactly(1, 1_010);

    site.say(new ReportTaken(first.number())).say(new ReportTaken(0));
    rig.runTo(5_000);
    assertThat(site.sent(Report.class)).as("so soon after the last").hasSize(1);
    site.say(new ReportTaken(0));
    rig.runTo(5_100);
    assertThat(site.sent(Report.class).getLast().confirmed()).isEqualTo(first.total());
  }

  @Test
  void aSilentSiteGetsNoReport() {
    site.welcome().base(0, 10).say(new ReportTaken(0));
    rig.runTo(9_000);
    site.beating = false;
    rig.runTo(13_000);
    assertThat(site.open).isTrue();
    assertThat(site.sent(Report.class)).hasSize(1);
  }

  @Test
  void aSiteThatIsShortOfCpuIsSpared() {
    site.welcome().base(0, 10).say(new Pace(Slowness.SHORT_OF_CPU, 0, 200)).say(new ReportTaken(0));
    rig.player.pause(rig.nowUs);
    rig.runTo(65_000);
    assertThat(site.sent(Report.class)).hasSize(2);
  }
}
