package com.lumendome.routing;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.config.SitePlace;
import com.lumendome.machine.PeerMachine;
import com.lumendome.media.Digest;
import com.lumendome.transport.peers.SocketPeers;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FleetGossipSizeTest {
  private static final int SITES = 1_200;
  private static final int SHOWS = 1_000;

  private final FleetMap map =
      new FleetMap(
          IntStream.range(0, SITES)
              .mapToObj(i -> new FleetMap.Entry("s" + i, List.of(), SitePlace.UNSTATED, 1, false))
              .toList());
  private final List<PeerMachine> sites = new ArrayList<>();
  private final FleetGossip informed = new FleetGossip("informed", map, this::sendFromInformed, 0);
  private final FleetGossip starter = new FleetGossip("starter", map, this::askInformed, 0);
  private long nowUs;

  @Test
  void aNodeThatStartsLearnsWhatEverySiteHoldsInMessagesThatFit() {
    Random random = new Random(1);
    for (FleetMap.Entry site : map.entries()) {
      Set<Digest> shows =
          random.longs(SHOWS).mapToObj(it -> new Digest(it, 0, 0, 0)).collect(Collectors.toSet());
      FleetMap alone = new FleetMap(List.of(site));
      FleetGossip gossip =
          new FleetGossip(site.id(), alone, (_, answer) -> informed.receive("", answer, 0), 0);
      PeerMachine idle = new FleetGossip(site.id(), alone, (_, _) -> {}, 0);
      gossip
          .beside(idle, _ -> new SiteLoad(true, 0, 0), _ -> HeldShows.of(Map.of(), Map.of(), shows))
          .tick(0);
      sites.add(gossip);
    }
    informed.tick(0);
    for (; nowUs < 2_500_000; nowUs += FleetGossip.ROUND_US) {
      starter.tick(nowUs);
    }

    assertThat(map.entries())
        .map(site -> Objects.requireNonNull(starter.of(site.id(), nowUs)).shows().count())
        .containsOnly(SHOWS);
  }

  private void sendFromInformed(String to, byte[] message) {
    if (to.equals("starter")) {
      assertThat(message.length).isLessThan(SocketPeers.MAX_MESSAGE_BYTES);
      starter.receive("informed", message, nowUs);
    } else {
      sites.forEach(site -> site.receive("informed", message, nowUs));
    }
  }

  private void askInformed(String unused, byte[] question) {
    informed.receive("starter", question, nowUs);
  }
}
