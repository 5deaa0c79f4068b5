package com.lumendome.edge.site;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.auction.Auction;
import com.lumendome.edge.site.SiteRig.Viewer;
import com.lumendome.protocol.Ability;
import com.lumendome.protocol.Hello.Need;
import com.lumendome.protocol.SiteMessage.BasePiece;
import com.lumendome.protocol.SiteMessage.Goodbye;
import com.lumendome.protocol.SiteMessage.Pace;
import com.lumendome.protocol.SiteMessage.YourTurn;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Viewers that wait for a place, or for the site to get their show. */
class WaitingViewersTest {
  private final SiteRig rig = new SiteRig(new Auction(), 1);
  private final List<Viewer> playing = new ArrayList<>();

  @BeforeEach
  void nameAbilities() {
    rig.abilities = Set.of(Ability.HEDGE, Ability.QUEUE);
  }

  @Test
  void aFreePlaceIsKeptForTheViewerWhoHasWaitedLongest() {
    fill();
    Viewer first = ask("first");
    Viewer second = ask("second");
    rig.site.closed(playing.getLast().session);
    rig.run(50);

    assertThat(first.got(YourTurn.class)).hasSize(1);
    assertThat(second.got(YourTurn.class)).isEmpty();
    assertThat(isRefused(ask("newcomer"))).isTrue();
    assertThat(isRefused(ask("second"))).isTrue();
    assertThat(isRefused(ask("first"))).isFalse();
  }

  @Test
  void aViewerWhoDoesNotComeLosesItsTurn() {
    fill();
    ask("first");
    Viewer second = ask("second");
    rig.site.closed(playing.getLast().session);
    rig.run(1_300);
    assertThat(second.got(YourTurn.class)).isEmpty();
    rig.run(100);

    assertThat(second.got(YourTurn.class)).hasSize(1);
    assertThat(isRefused(ask("second"))).isFalse();
  }

  @Test
  void placesThatNobodyWaitsForAreOpenToAll() {
    fill();
    ask("first");
    rig.site.closed(playing.removeLast().session);
    rig.site.closed(playing.removeLast().session);
    rig.run(50);

    assertThat(isRefused(ask("newcomer"))).isFalse();
    assertThat(isRefused(ask("first"))).isFalse();
  }

  @Test
  void aViewerWhoWaitsForTheShowHearsTheSiteAndIsNotTakenForIdle() {
    rig.hasShow = false;
    Viewer viewer = ask("early");
    rig.run(30_000);
    assertThat(viewer.got(Pace.class)).hasSizeGreaterThan(140);
    rig.hasShow = true;
    rig.run(500);

    assertThat(viewer.closed).isFalse();
    assertThat(viewer.got(BasePiece.class)).isNotEmpty();
  }

  @Test
  void butOneThatSaysNothingForAMinuteIs() {
    rig.hasShow = false;
    Viewer viewer = ask("early");
    rig.run(60_100);

    assertThat(viewer.closed).isTrue();
  }

  /** Leaves nobody in line. */
  private void fill() {
    for (Viewer next = ask("v0"); !isRefused(next); next = ask("v" + playing.size())) {
      next.bidding = true;
      playing.add(next);
    }
    rig.run(12_000);
  }

  private Viewer ask(String name) {
    Viewer viewer = rig.join(name, Need.LAST_RESORT);
    viewer.bidding = false;
    return viewer;
  }

  private static boolean isRefused(Viewer viewer) {
    return !viewer.got(Goodbye.class).isEmpty();
  }
}
