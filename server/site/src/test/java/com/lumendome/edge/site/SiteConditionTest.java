package com.lumendome.edge.site;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.auction.Auction;
import com.lumendome.config.SteeringMode;
import com.lumendome.edge.site.link.MachineShare;
import com.lumendome.edge.site.neighbors.NeighborWatch;
import com.lumendome.edge.site.neighbors.SiteLists;
import com.lumendome.edge.steering.Inquiries;
import com.lumendome.edge.steering.Reach;
import com.lumendome.edge.steering.SteeringConfig;
import com.lumendome.protocol.Hello.Need;
import java.util.Map;
import java.util.OptionalInt;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A site that cannot do its job tells viewers, neighbors, steering and the router alike. */
class SiteConditionTest {
  private final SiteRig rig = new SiteRig(new Auction());

  @BeforeEach
  void start() {
    rig.site.steer(
        new SteeringConfig(SteeringMode.PRICE, OptionalInt.empty(), new Reach(Map.of())));
    rig.site.neighbors(Map.of("s2", "ws://s2"));
    rig.run(2_000);
    assertWantsViewers(true);
  }

  @Test
  void aMachineWithoutAShareWantsNoViewersAndTakesNone() {
    MachineShare whole = rig.site.share();
    rig.site.share(MachineShare.NONE);
    rig.run(200);
    assertWantsViewers(false);
    assertThat(neighborsView().roomForDisplaced()).isFalse();
    assertThat(rig.join("ann", Need.LAST_RESORT).closed).isTrue();

    rig.site.share(whole);
    rig.run(500);
    assertWantsViewers(true);
  }

  @Test
  void anEmptySiteWithoutRegistrarsWantsNoViewers() {
    rig.registrarUp = false;
    rig.run(3_000);
    assertWantsViewers(false);
    assertThat(neighborsView().othersMayDoBetter()).as("its neighbor leaves a balancer").isFalse();
  }

  @ParameterizedTest
  @EnumSource
  void theNodesOwnJudgementReachesEverybody(Fitness fitness) {
    rig.site.fitness(fitness);
    rig.run(200);
    assertWantsViewers(fitness == Fitness.FIT);
    assertThat(neighborsView().roomForDisplaced()).isEqualTo(fitness != Fitness.FOR_NOBODY);
  }

  private void assertWantsViewers(boolean wants) {
    assertThat(rig.site.load(rig.nowUs).open()).as("the router").isEqualTo(wants);
    assertThat(neighborsView().roomForNewcomers()).as("neighbors").isEqualTo(wants);
    rig.site.receive("s2", Inquiries.ask(), rig.nowUs);
    assertThat(Inquiries.guests(rig.toNeighbors.getLast()) > 0).as("steering").isEqualTo(wants);
  }

  private NeighborWatch neighborsView() {
    NeighborWatch watch = new NeighborWatch((_, _) -> {}, 0);
    new SiteLists("s2", Map.of(), watch).changeNeighbors(Map.of("s1", "ws://s1"));
    watch.receive("s1", rig.toNeighbors.stream().filter(NeighborWatch::handles).toList().getLast());
    return watch;
  }
}
