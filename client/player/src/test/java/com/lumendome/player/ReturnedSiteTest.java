package com.lumendome.player;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.player.PlayerRig.Socket;
import com.lumendome.protocol.SiteMessage.Goodbye;
import com.lumendome.protocol.SiteMessage.Neighbor;
import com.lumendome.protocol.SiteMessage.Neighbors;
import com.lumendome.protocol.SiteMessage.Ready;
import com.lumendome.protocol.SiteMessage.Reason;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Home's machine loses power, and the player waits in the lines of three full neighbors. */
class ReturnedSiteTest {
  private final PlayerRig rig =
      PlayerRig.playing(1, new Neighbor("a", 1), new Neighbor("b", 1), new Neighbor("c", 1));

  @ParameterizedTest
  @ValueSource(ints = {26_000, 28_000, 30_000, 32_000, 34_000})
  void homeIsAskedSoonAfterTheyReportItsReturn(int backMs) {
    rig.last().beating = false;
    runTo(backMs, 0);
    int lostDials = rig.sockets.size();

    for (int ms = backMs + 10; ms <= backMs + 3_000; ms += 10) {
      runTo(ms, 100);
      dialsOfHomeAfter(lostDials).filter(it -> it.ready == null).forEach(Socket::standBy);
    }
    assertThat(dialsOfHomeAfter(lostDials)).anyMatch(it -> it.asks() > 0);
  }

  private Stream<Socket> dialsOfHomeAfter(int dials) {
    return List.copyOf(rig.sockets).stream().skip(dials).filter(it -> it.address.equals("home"));
  }

  private void runTo(int untilMs, int roomAtHome) {
    for (int ms = (int) (rig.nowUs / 1_000) + 10; ms <= untilMs; ms += 10) {
      rig.runTo(ms);
      for (Socket it : List.copyOf(rig.sockets)) {
        if (it.open && !it.address.equals("home")) {
          answerAsFull(it, roomAtHome);
        }
      }
    }
  }

  private static void answerAsFull(Socket site, int roomAtHome) {
    if (site.ready == null) {
      site.ready = new Ready(0, List.of(site.address));
      site.hedging().say(site.ready);
    }
    if (site.asks() > site.refusals) {
      site.refusals++;
      site.say(new Neighbors(List.of(new Neighbor("home", roomAtHome))));
      site.say(Goodbye.of(Reason.FULL, "no room")).say(site.ready);
    }
  }
}
