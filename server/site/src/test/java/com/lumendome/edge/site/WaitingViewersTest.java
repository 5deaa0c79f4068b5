package com.lumendome.edge.site;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.auction.Auction;
import com.lumendome.edge.site.SiteRig.Viewer;
import com.lumendome.edge.site.neighbors.SiteReport;
import com.lumendome.edge.site.neighbors.SiteReport.Condition;
import com.lumendome.edge.site.neighbors.SiteReport.Offer;
import com.lumendome.edge.site.neighbors.SiteReport.Room;
import com.lumendome.media.Catalog;
import com.lumendome.media.Digest;
import com.lumendome.media.Pose;
import com.lumendome.media.TraceChunk;
import com.lumendome.media.VideoFormat;
import com.lumendome.protocol.Ability;
import com.lumendome.protocol.Hello.Need;
import com.lumendome.protocol.SiteMessage.BasePiece;
import com.lumendome.protocol.SiteMessage.Beat;
import com.lumendome.protocol.SiteMessage.Goodbye;
import com.lumendome.protocol.SiteMessage.Pace;
import com.lumendome.protocol.SiteMessage.Reason;
import com.lumendome.protocol.SiteMessage.Renewed;
import com.lumendome.protocol.SiteMessage.ShowingStart;
import com.lumendome.protocol.SiteMessage.Welcome;
import com.lumendome.protocol.SiteMessage.YourTurn;
import com.lumendome.protocol.ViewerMessage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Viewers that wait for a place, or for the site to get their show. */
class WaitingViewersTest {
  private static final ShowingStart START = new ShowingStart(5_000_000);

  private SiteRig rig = new SiteRig(new Auction(), 1);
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
    leave(playing.getLast());
    rig.run(50);

    assertThat(first.got(YourTurn.class)).hasSize(1);
    assertThat(second.got(YourTurn.class)).isEmpty();
    assertThat(isRefused(ask("newcomer"))).isTrue();
    assertThat(isRefused(ask("second"))).isTrue();
    assertThat(isRefused(ask("first"))).isFalse();
  }

  @Test
  void aViewerInLineGetsItsPassSoThatAReloadOutlastsItsTicket() {
    fill();
    Viewer first = ask("first");
    rig.site.send(first.session, new Renewed("pass"));
    rig.run(2_500);

    assertThat(first.got(Renewed.class)).hasSize(1);
  }

  @Test
  void aViewerWhoDoesNotComeLosesItsTurn() {
    fill();
    ask("first");
    Viewer second = ask("second");
    leave(playing.getLast());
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
    leave(playing.removeLast());
    leave(playing.removeLast());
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
  void aPlayerThatCannotReadTheShowsManifestIsToldToUpdateAndIsNeverSentIt() {
    VideoFormat earlier =
        new VideoFormat(30, false, Collections.nCopies(6, 192), Collections.nCopies(6, 1), 1);
    List<Digest> segments = Collections.nCopies(SiteRig.SEGMENTS, rig.index(0).digest());
    rig.catalog = Catalog.of("encore", earlier, segments);
    Viewer oldOfOld = ask("ann");
    rig.run(50);
    rig.catalog = Catalog.of("encore", earlier.with(VideoFormat.Feature.GROUP, 4), segments);
    Viewer oldOfNew = ask("bob");
    rig.abilities = Set.of(Ability.VIDEO3);
    Viewer newOfNew = ask("cy");
    rig.run(50);

    assertThat(List.of(oldOfOld, oldOfNew, newOfNew))
        .map(viewer -> viewer.got(Welcome.class).size())
        .containsExactly(1, 0, 1);
    assertThat(oldOfNew.got(Goodbye.class))
        .singleElement()
        .matches(it -> it.reason() == Reason.BAD_MESSAGE && it.cause().contains("version 0.7"));
  }

  @Test
  void butOneThatSaysNothingForAMinuteIs() {
    rig.hasShow = false;
    Viewer viewer = ask("early");
    rig.run(60_100);

    assertThat(viewer.closed).isTrue();
  }

  @Test
  void aViewerAtTheEndStaysForAsLongAsItTriesToSaveItsTrace() {
    fill();
    Viewer last = playing.getLast();
    reachTheEnd(last);
    rig.storesUp = false;
    byte[] chunk = new TraceChunk(1, 0, List.of(new TraceChunk.Sample(0, Pose.FRONT))).encode();
    for (int tries = 0; tries < 5; tries++) {
      ask("first");
      rig.site.receive(last.session, new ViewerMessage.Upload(chunk), rig.nowUs);
      rig.run(2_000);
    }
    assertThat(last.closed).isFalse();

    rig.run(2_300); // Its next bid, 3 s at the end, and the next sweep.
    assertThat(last.closed).isTrue();
  }

  @Test
  void aViewerWhoWaitsForTheShowIsToldOnceWhenItsShowingStarts() {
    rig.hasShow = false;
    Viewer viewer = ask("early");
    rig.site.send(viewer.session, START);
    rig.run(1_000);
    assertThat(viewer.got(ShowingStart.class)).containsExactly(START);
    assertThat(viewer.got(Beat.class)).hasSize(1);

    rig.hasShow = true;
    rig.run(100);
    assertThat(viewer.got(ShowingStart.class)).as("and again after its welcome").hasSize(2);
  }

  @Test
  void soIsOneWhoWaitsForAPlace() {
    fill();
    Viewer viewer = ask("first");
    rig.site.send(viewer.session, START);
    rig.site.receive(viewer.session, new ViewerMessage.Start(viewer.session.hello), rig.nowUs);

    assertThat(viewer.got(ShowingStart.class)).containsExactly(START);
    assertThat(viewer.got(Beat.class)).hasSize(1);
  }

  @Test
  void aViewerWhoReloadsKeepsItsPlace() {
    fill();
    Viewer first = ask("first");
    rig.site.closed(playing.getLast().session);
    rig.run(4_900);

    assertThat(first.got(YourTurn.class)).isEmpty();
    assertThat(isRefused(ask("first"))).isTrue();
    assertThat(isRefused(rig.join(playing.getLast().session.viewer, Need.NEWCOMER))).isFalse();
  }

  @Test
  void aSiteThatIsBehindKeepsThatPlaceToo() {
    fillAndFallBehind();
    Viewer first = ask("first");
    rig.site.closed(playing.getLast().session);
    rig.run(4_900);

    assertThat(isRefused(first)).isTrue();
    assertThat(isRefused(ask("first"))).isTrue();
    assertThat(isRefused(rig.join(playing.getLast().session.viewer, Need.NEWCOMER))).isFalse();
  }

  @Test
  void aSiteThatIsBehindKeepsItsLineAndCallsOnlyOnceItHasCaughtUp() {
    fillAndFallBehind();
    Viewer first = ask("first");
    ask("second");
    leave(playing.getLast());
    rig.run(3_000);
    assertThat(first.got(YourTurn.class)).isEmpty();
    assertThat(isRefused(ask("second"))).isTrue();

    rig.fetched = (_, _) -> true;
    playing.forEach(viewer -> viewer.startUs = rig.nowUs);
    rig.run(1_000);
    assertThat(first.got(YourTurn.class)).hasSize(1);
  }

  @Test
  void theHeadOfItsLineNeedsNoCallToTakeAFreePlace() {
    fillAndFallBehind();
    ask("first");
    leave(playing.getLast());
    rig.run(3_000);

    assertThat(isRefused(ask("first"))).isFalse();
  }

  @Test
  void aViewerWhoReloadsKeepsItsTurnInTheLine() {
    fill();
    Viewer first = ask("first");
    Viewer second = ask("second");
    rig.run(3_000);
    rig.site.closed(first.session);
    leave(playing.getLast());
    rig.run(4_900);

    assertThat(second.got(YourTurn.class)).isEmpty();
    assertThat(isRefused(ask("second"))).isTrue();
    assertThat(isRefused(rig.join("first", Need.NEWCOMER))).isFalse();
  }

  @Test
  void soDoesOneWhoseLinkDropsOut() {
    fill();
    Viewer first = ask("first");
    playing.getLast().bidding = false;
    rig.run(6_000);

    assertThat(playing.getLast().closed).isTrue();
    assertThat(first.got(YourTurn.class)).isEmpty();
    assertThat(isRefused(rig.join(playing.getLast().session.viewer, Need.DISPLACED))).isFalse();
  }

  /** The two names have one {@link String#hashCode}. */
  @ParameterizedTest
  @CsvSource({"Aa, 0", "BB, 1"})
  void aViewerLosesItsTurnOnlyIfItPlaysElsewhereItself(String elsewhere, int calls) {
    fill();
    Viewer first = ask("Aa");
    SiteReport report =
        SiteReport.of(Condition.WELL, new Offer(Room.NOBODY, 0, 10), List.of(elsewhere));
    rig.site.receive("s2", report.encode(), rig.nowUs);
    // Beside another site, two places are kept for a failover.
    playing.subList(0, 3).forEach(this::leave);
    rig.run(50);

    assertThat(first.got(YourTurn.class)).hasSize(calls);
  }

  @Test
  void aClosedTabsPlaceComesFreeAfterFiveSeconds() {
    fill();
    Viewer first = ask("first");
    rig.site.closed(playing.getLast().session);
    rig.run(5_100);

    assertThat(first.got(YourTurn.class)).hasSize(1);
    assertThat(isRefused(ask("first"))).isFalse();
  }

  @Test
  void aViewerAtTheEndGivesItsPlaceUpOnlyToOneWhoWaits() {
    fill();
    playing.forEach(this::reachTheEnd);
    rig.run(10_000);
    assertThat(playing).noneMatch(viewer -> viewer.closed);

    Viewer first = ask("first");
    rig.run(1_100);
    assertThat(first.got(YourTurn.class)).hasSize(1);
    assertThat(isRefused(ask("first"))).isFalse();
    rig.run(2_000);
    assertThat(playing)
        .flatMap(viewer -> viewer.got(Goodbye.class))
        .singleElement()
        .as("with a counter that is not its own, the player stays away")
        .matches(goodbye -> goodbye.reason() == Reason.IDLE && goodbye.counter() > 1);
  }

  @Test
  void butItHasTimeForItsLastUploadAndAPauseCostsNoPlace() {
    fill();
    ask("first");
    ask("second");
    playing.forEach(viewer -> viewer.paused = true);
    reachTheEnd(playing.getLast());
    rig.run(3_000);
    assertThat(playing).noneMatch(viewer -> viewer.closed);
    rig.run(3_000);
    assertThat(playing).filteredOn(viewer -> viewer.closed).containsExactly(playing.getLast());
  }

  private void reachTheEnd(Viewer viewer) {
    viewer.paused = true;
    viewer.startUs = rig.nowUs - SiteRig.SEGMENTS * 1_000_000L;
  }

  /** Every viewer runs short, at a site so large that it is behind with one viewer fewer too. */
  private void fillAndFallBehind() {
    rig = new SiteRig(new Auction(), 3);
    nameAbilities();
    fill();
    rig.fetched = (_, _) -> false;
    rig.run(10_000);
  }

  private void leave(Viewer viewer) {
    rig.site.receive(viewer.session, new ViewerMessage.Rest(), rig.nowUs);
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
