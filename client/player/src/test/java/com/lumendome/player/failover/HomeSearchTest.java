package com.lumendome.player.failover;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.player.PlaybackState;
import com.lumendome.player.PlayerRig;
import com.lumendome.protocol.Ability;
import com.lumendome.protocol.SiteMessage.Directions;
import com.lumendome.protocol.SiteMessage.Goodbye;
import com.lumendome.protocol.SiteMessage.Reason;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class HomeSearchTest {
  private final PlayerRig rig =
      new PlayerRig(1, List.of("a", "b", "c"), List.of("r"), Set.of(Ability.ROUTE));

  @Test
  void theSiteThatIsNamedBecomesHome() {
    door().say(to("best", List.of(), List.of()));

    assertThat(rig.sockets)
        .singleElement()
        .matches(
            it ->
                it.address.equals("best")
                    && it.hello.can(Ability.STEER)
                    && !it.hello.can(Ability.ROUTE));
    assertThat(rig.standbys).noneMatch(it -> it.open);
  }

  @Test
  void silentSitesAreFollowedByARefugeAndAtLastThePlayerGoesByItsLink() {
    rig.runTo(510);
    assertThat(rig.standbys).extracting(it -> it.address).containsExactly("a", "b", "r");
    assertThat(rig.sockets).isEmpty();

    rig.runTo(2_510);
    assertThat(rig.sockets.getFirst().address).isEqualTo("a");
  }

  @Test
  void aSiteOfAnEarlierReleaseCostsOneHandshakeAndNoWait() {
    door().standBy();

    assertThat(rig.last().address).isEqualTo("a");
  }

  @Test
  void aViewerOfNoKnownPlaceGoesByTheQuickestOfTwoRaces() {
    rig.runTo(200);
    door().say(to("a", List.of("x", "y"), List.of("b")));
    rig.runTo(330);
    assertThat(rig.standbys).extracting(it -> it.address).containsExactly("a", "a", "x", "y");
    door().say(to("y", List.of("a", "x"), List.of("x", "z")));
    rig.runTo(400);
    assertThat(door().address).isEqualTo("z");
    door().say(to("beside z", List.of("p"), List.of("q")));

    assertThat(rig.last().address).isEqualTo("beside z");
  }

  @Test
  void aViewerBesideTheFirstSiteRacesNobody() {
    rig.runTo(50);
    door().say(to("a", List.of("x", "y"), List.of("b")));

    assertThat(rig.standbys).hasSize(1);
    assertThat(rig.last().address).isEqualTo("a");
  }

  @Test
  void anEarlyPlayerWaitsForAsLongAsTheSiteSaysAndHasNotStalled() {
    door().say(new Goodbye(Reason.BAD_TICKET, 9_000, "the ticket opens at eight"));
    rig.runTo(8_990);
    assertThat(rig.standbys).singleElement().matches(it -> !it.open);
    assertThat(rig.player.state(rig.nowUs)).isEqualTo(PlaybackState.WAITING);
    assertThat(rig.player.trouble(rig.nowUs)).contains("the ticket opens at eight");

    rig.runTo(11_010);
    door().say(to("b", List.of(), List.of()));
    rig.last().welcome().base(0, 5);
    rig.runTo(13_000);
    assertThat(rig.frame()).isNotNull();
    assertThat(rig.player.stats().stalledUs()).isZero();
    assertThat(rig.failures).isEmpty();
  }

  private PlayerRig.Socket door() {
    return rig.standbys.getLast();
  }

  private static Directions to(String home, List<String> far, List<String> close) {
    return new Directions(List.of(home), List.of(), far, close);
  }
}
