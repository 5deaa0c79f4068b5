package com.lumendome.edge.steering;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.config.SteeringMode;
import com.lumendome.edge.steering.Region.Place;
import com.lumendome.edge.steering.Region.Viewer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** How far viewers go, on a ring where each site has two neighbors. */
class ReachTest {
  private final Region region = new Region(SteeringMode.PRICE);
  private final List<Place> ring = region.ring(9);
  private final Place home = ring.get(4);

  @Test
  void viewersReachTheNeighborsNeighborsInOneMoveAndGoNoFarther() {
    home.join(200);
    region.run(10);
    assertThat(ring.subList(2, 7)).allMatch(site -> Math.abs(site.viewers.size() - 40) <= 4);
    assertThat(region.everybody).allMatch(viewer -> hops(viewer) <= 2 && viewer.moves <= 1);
  }

  @Test
  void guestsMoveOnWhenRoomOpensBeyondTheirHost() {
    ring.get(3).obstacle = Obstacle.OUT_OF_SERVICE;
    ring.get(2).obstacle = Obstacle.OUT_OF_SERVICE;
    ring.get(6).obstacle = Obstacle.OUT_OF_SERVICE;
    home.join(200);
    region.run(5);
    ring.get(6).obstacle = Obstacle.NONE;
    region.run(10);
    assertThat(ring.get(5).with(ring.get(6)).sent()).isGreaterThan(15);
    assertThat(ring.get(6).with(home).guests()).isBetween(58, 67);
    assertThat(ring.get(7).viewers).as("a host's neighbor, but three hops from home").isEmpty();
  }

  @Test
  void guestsThatMustLeaveMoveOnIfTheirHomeIsOutOfService() {
    home.join(200);
    region.run(5);
    home.obstacle = Obstacle.OUT_OF_SERVICE;
    int atHome = home.viewers.size();
    region.run(2);
    ring.get(5).configure(SteeringMode.PRICE, OptionalInt.of(0));
    region.run(5);
    assertThat(ring.get(5).viewers).isEmpty();
    assertThat(home.viewers.size()).isLessThanOrEqualTo(atHome);
  }

  @Test
  void releasedPlayersGoOnlyToANeighborAndBack() {
    home.join(200).forEach(viewer -> viewer.roams = false);
    region.run(10);
    assertThat(home.viewers.size()).isBetween(67, 72);
    assertThat(region.everybody).allMatch(viewer -> hops(viewer) <= 1 && viewer.moves <= 1);
  }

  @Test
  void aSiteDealsWithAtMostSixteenBeyondItsNeighbors() {
    Map<String, Reach.Entry> sites = new HashMap<>();
    sites.put("leaf", new Reach.Entry("", List.of("hub")));
    sites.put("hub", new Reach.Entry("", IntStream.range(0, 99).mapToObj(i -> "s" + i).toList()));
    assertThat(new Reach(sites).hostsOf("leaf")).hasSize(17).containsEntry("hub", 1);
  }

  private int hops(Viewer viewer) {
    return Math.abs(ring.indexOf(viewer.at) - ring.indexOf(viewer.home));
  }
}
