package com.lumendome.player.connection;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.player.PlayerRig;
import com.lumendome.player.Randomness;
import com.lumendome.protocol.SiteMessage.Neighbor;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class KnownSitesTest {
  private final KnownSites sites =
      new KnownSites(
          List.of("a", "b", "c"), List.of(), _ -> false, Randomness.of(new SplittableRandom(1)));

  @Test
  void fullSitesTakeTurnsAndOneThatCallsComesFirst() {
    List<String> asked = new ArrayList<>();
    for (long atUs = 1_000; atUs <= 6_000; atUs += 1_000) {
      asked.add(sites.ranked(atUs).getFirst());
      sites.refused(asked.getLast(), atUs);
    }
    sites.called(asked.getLast());

    assertThat(asked.subList(3, 6)).doesNotHaveDuplicates();
    assertThat(sites.ranked(7_000)).first().isEqualTo(asked.getLast());
  }

  @Test
  void aSilentSiteStartsAfreshOnceItIsSaidToHaveRoomAgain() {
    PlayerRig.Socket dial = new PlayerRig(1, "a").last();
    sites.failed("a", 10_000_000);
    sites.ended(new SiteConnection(dial, "a", dial.hello, 0), 10_000_000);

    assertThat(Stream.of(9, 0, 9).map(this::isBurdenedWithRoom)).containsExactly(true, true, false);
  }

  private boolean isBurdenedWithRoom(int room) {
    sites.learn(List.of(new Neighbor("a", room)));
    return sites.isBurdened("a");
  }
}
