package com.lumendome.player;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.player.PlayerRig.Socket;
import com.lumendome.protocol.Experience;
import com.lumendome.protocol.SiteMessage.Pace;
import com.lumendome.protocol.SiteMessage.Psnrs;
import com.lumendome.protocol.SiteMessage.ReportTaken;
import com.lumendome.protocol.SiteMessage.Slowness;
import com.lumendome.protocol.ViewerMessage.Report;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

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
