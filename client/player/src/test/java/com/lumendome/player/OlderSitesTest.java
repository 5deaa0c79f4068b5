package com.lumendome.player;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.player.PlayerRig.Socket;
import com.lumendome.protocol.ViewerMessage.Bid;
import org.junit.jupiter.api.Test;

/** A site of release 0.2.0 takes every dial for an ask, and so may welcome a player twice. */
class OlderSitesTest {
  @Test
  void anEarlierDialThatIsWelcomedLastLeavesThePlayerAnOpenConnection() {
    PlayerRig rig = new PlayerRig(1, "home");
    Socket earlier = rig.last();
    while (rig.sockets.size() < 2) {
      rig.runTo((int) (rig.nowUs / 1_000) + 10);
    }
    Socket later = rig.last();
    later.welcome().base(0, 10);
    assertThat(earlier.open).isTrue();
    earlier.welcome().base(0, 10);
    rig.sockets.forEach(socket -> socket.sent.clear());
    rig.runTo((int) (rig.nowUs / 1_000) + 1_000);

    assertThat(rig.sockets)
        .filteredOn(socket -> !socket.sent(Bid.class).isEmpty())
        .singleElement()
        .matches(socket -> socket.open, "is open");
  }
}
