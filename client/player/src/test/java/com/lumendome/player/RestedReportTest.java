package com.lumendome.player;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.player.PlayerRig.Socket;
import com.lumendome.protocol.SiteMessage.Ready;
import com.lumendome.protocol.SiteMessage.ReportTaken;
import com.lumendome.protocol.ViewerMessage.Report;
import com.lumendome.protocol.ViewerMessage.Rest;
import java.util.List;
import org.junit.jupiter.api.Test;

class RestedReportTest {
  /** A site hangs up on a standby that reports, and blames the player's protocol. */
  @Test
  void aCallForReportsThatHasCrossedARestIsNotAnswered() {
    PlayerRig rig = new PlayerRig(1, "home", "other");
    Socket home = rig.last().hedging().welcome();
    home.beating = false;
    rig.runTo(500);
    Socket other = rig.last().hedging().say(new Ready(9, List.of("other")));
    other.welcome().base(0, 1).beating = false;
    assertThat(home.sent(Rest.class)).hasSize(1);

    rig.runTo(1_000);
    home.say(new ReportTaken(0));
    rig.runTo(1_100);

    assertThat(home.sent(Report.class)).isEmpty();
  }
}
