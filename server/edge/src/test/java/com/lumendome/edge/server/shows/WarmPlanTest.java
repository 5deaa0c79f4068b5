package com.lumendome.edge.server.shows;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.edge.server.shows.WarmPlan.Claim;
import com.lumendome.edge.server.shows.WarmedShows.Warmed;
import com.lumendome.media.Digest;
import com.lumendome.node.placement.OrderLabels;
import com.lumendome.node.placement.WarmOrder;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The disk holds 100 bytes, 97 of them for pins. */
class WarmPlanTest {
  private static final String ID = Digest.ZERO.toString();
  private static final long RECENT_MS = WarmOrder.RECENT.toMillis();

  @Test
  void aWarmShowKeepsItsRoomAndTheRestGoesByWhenShowsAreWanted() {
    Claim warm = warmed(ordered("warm", 50, 1, 900, false));

    assertThat(kept(9, ordered("late", 1, 2, 800, false), ordered("soon", 47, 3, 10, false), warm))
        .containsExactly("warm", "soon");
  }

  @Test
  void anOrderToReplaceDisplacesOnlyWhatCameBeforeIt() {
    Claim replacing = ordered("replacing", 60, 2, 2, true);

    assertThat(kept(9, warmed(ordered("before", 60, 1, 1, false)), replacing))
        .containsExactly("replacing");
    assertThat(kept(9, replacing, warmed(ordered("after", 60, 3, 3, false))))
        .containsExactly("after");
  }

  @Test
  void aReplacedShowThatIsOrderedAgainDoesNotTakeItsRoomBack() {
    Claim once = warmed(ordered("old", 60, 1, 1, false));
    Claim again =
        new Claim(ID, "old", 60, false, 0, ordered("old", 60, 3, 3, false).orders(), once.warmed());

    assertThat(kept(9, again, warmed(ordered("new", 60, 2, 2, true)))).containsExactly("new");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOrderToReplaceTakesTheRoomOfTheShowThatIsWatchedLeast(boolean allReplace) {
    Claim popular = watched(warmed(ordered("popular", 40, 1, 1, allReplace)), true);
    Claim idle = warmed(ordered("idle", 40, 2, 2, allReplace));

    assertThat(kept(9, popular, idle, ordered("third", 40, 3, 3, true)))
        .containsExactly("third", "popular");
  }

  @Test
  void viewersDoNotBringAReplacedShowBack() {
    Claim replaced = watched(warmed(ordered("replaced", 40, 2, 2, false)), false);
    Claim stayed = warmed(ordered("stayed", 40, 1, 1, false));

    assertThat(kept(9, replaced, stayed, warmed(ordered("third", 40, 3, 3, true))))
        .containsExactly("third", "stayed");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aShowThatWasWarmOnceDisplacesNoneThatIsWarmNow(boolean replace) {
    Claim gala = warmed(ordered("gala", 40, 1, 1, false));
    Claim republished = warmed(ordered("republished", 40, 2, 2, replace)).evicted();

    assertThat(kept(9, gala, republished, warmed(ordered("standin", 40, 3, 3, false))))
        .containsExactly("standin", "gala");
  }

  @Test
  void aShowThatLosesAPartKeepsItsRoomFromAnOrderThatItReplaced() {
    Claim damaged = warmed(ordered("damaged", 60, 2, 2, true)).evicted();

    assertThat(kept(9, ordered("older", 60, 1, 1, true), damaged)).containsExactly("damaged");
  }

  @Test
  void aLostFileDoesNotBringAReplacedShowBack() {
    Claim replaced = watched(warmed(ordered("replaced", 40, 1, 1, false)), false);
    Claim whole = warmed(ordered("damaged", 40, 2, 2, false));
    Warmed note = Objects.requireNonNull(whole.warmed()).withRoom(true);
    Claim damaged = new Claim(ID, "damaged", 40, false, 2, whole.orders(), note);

    assertThat(kept(9, replaced, damaged, warmed(ordered("third", 40, 3, 3, true))))
        .containsExactly("third", "damaged");
  }

  @Test
  void theVersionsOfOneCommandReplaceOthersTogether() {
    List<String> labels = OrderLabels.withShows(List.of(), List.of(), List.of(ID, ID));
    Claim other = watched(warmed(ordered("other", 40, 1, 1, false)), true);
    Claim first =
        warmed(ordered("first", 40, 2, 2, true))
            .with(List.of(new WarmOrder(ID, labels, 2, 0, 2, 0, true)));

    assertThat(kept(9, other, first, ordered("second", 40, 3, 3, true)))
        .containsExactly("second", "first");
  }

  @Test
  void aShowingLeavesTheOperatorsRateAlone() {
    WarmOrder slow = new WarmOrder(ID, List.of(), 1, 0, 1, 2, false);
    Claim gala =
        ordered("gala", 60, 1, 1, false).with(List.of(slow, WarmOrder.forShowing(ID, 5, 99)));

    assertThat(gala.mbps()).isEqualTo(2);
  }

  @Test
  void ofTwoOrdersToReplaceAtOneTimeTheOneGivenLastWins() {
    Claim old = warmed(ordered("old", 60, 1, 1, false)).with(replacingLater(2));
    Claim newest = ordered("newest", 60, 3, 3, true).with(replacingLater(3));
    WarmPlan plan = new WarmPlan(List.of(old, newest), 100, 60_000);

    assertThat(plan.kept()).containsExactly(newest);
    assertThat(plan.isReplaced(old)).isTrue();
  }

  @Test
  void aShowingWithoutRoomIsNotPassedOffAsReplaced() {
    Claim gala = ordered("gala", 60, 1, 1, false).with(List.of(WarmOrder.forShowing(ID, 1, 99)));
    WarmPlan plan = new WarmPlan(List.of(gala, warmed(ordered("matinee", 60, 2, 2, true))), 100, 9);

    assertThat(plan.leftOut()).containsExactly(gala);
    assertThat(plan.isReplaced(gala)).isFalse();
  }

  @Test
  void aShowWithNoOrderIsKeptForTwelveHours() {
    Claim cancelled =
        new Claim(
            ID,
            "gala",
            60,
            true,
            0,
            List.of(),
            new Warmed(ID, "gala", 60, Instant.EPOCH, true, null, null));

    assertThat(kept(RECENT_MS - 1, cancelled)).containsExactly("gala");
    assertThat(kept(RECENT_MS, cancelled)).isEmpty();
  }

  private static List<String> kept(long nowMs, Claim... claims) {
    return new WarmPlan(List.of(claims), 100, nowMs).kept().stream().map(Claim::title).toList();
  }

  private static Claim ordered(String title, long bytes, long givenMs, long byMs, boolean replace) {
    WarmOrder order = new WarmOrder(ID, List.of(), givenMs, 0, byMs, 0, replace);
    return new Claim(ID, title, bytes, false, 0, List.of(order), null);
  }

  private static List<WarmOrder> replacingLater(long givenMs) {
    return List.of(new WarmOrder(ID, List.of(), givenMs, 60_000, 60_000, 0, true));
  }

  private static Claim watched(Claim claim, boolean isWhole) {
    return new Claim(
        ID, claim.title(), claim.bytes(), isWhole, 100, claim.orders(), claim.warmed());
  }

  private static Claim warmed(Claim claim) {
    long atMs = claim.orders().getFirst().givenMs();
    Warmed warmed =
        new Warmed(ID, claim.title(), claim.bytes(), Instant.ofEpochMilli(atMs), true, atMs, null);
    return new Claim(ID, claim.title(), claim.bytes(), true, (double) atMs, claim.orders(), warmed);
  }
}
