package com.lumendome.edge.server.warming;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lumendome.media.Digest;
import com.lumendome.state.MemoryLog;
import com.lumendome.state.catalogue.CatalogueChange;
import com.lumendome.state.catalogue.CatalogueClient;
import com.lumendome.state.catalogue.Showing;
import com.lumendome.state.catalogue.Showings;
import com.lumendome.state.placement.PlacementState;
import com.lumendome.state.placement.StandingOrder;
import com.lumendome.state.placement.WarmForecast;
import com.lumendome.state.placement.WarmOrder;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The disk holds 100 bytes, 97 of them for pins. Each order is given an hour after the last, unless
 * a test says otherwise.
 */
class WarmPlanTest {
  private static final long HOUR_MS = 3_600_000;

  private final MemoryLog log = new MemoryLog();
  private final Map<String, Long> sizes = new HashMap<>();
  private final List<String> mostWatched = new ArrayList<>();
  private long nowMs = 1_000 * HOUR_MS;

  @Test
  void roomGoesByWhenShowsAreWanted() {
    give(order("warm", 50, false));
    give(timed("late", 47, 0, 8, false));
    give(timed("soon", 47, 0, 1, false));

    assertThat(kept(0)).containsExactly("warm", "soon");
  }

  @Test
  void anOrderThatWouldTakeAWarmShowsRoomIsFoundOut() {
    give(timed("weekend", 60, 0, 48, false));

    assertThat(foresee(order("now", 60, false)).evicted()).containsExactly("weekend");
    assertThat(foresee(timed("tonight", 60, 1, 2, false)).evicted()).containsExactly("weekend");
    assertThat(foresee(order("small", 37, false)).evicted()).isEmpty();
    assertThat(foresee(order("now", 60, true)).replaced()).containsExactly(id("weekend"));
  }

  @Test
  void anOrderForALaterDayGivesWayToTonightsAndHasItsRoomInTime() {
    give(timed("tonight", 60, 3, 4, false));
    WarmOrder weekend = timed("weekend", 60, 0, 48, false);

    assertThat(foresee(weekend))
        .isEqualTo(new WarmForecast(Map.of(), Set.of(), Set.of(), Set.of(), List.of()));
    give(weekend);

    assertThat(List.of(kept(0), kept(1), kept(14), kept(15), kept(47)))
        .containsExactly(
            List.of("weekend"),
            List.of("tonight"),
            List.of("tonight"),
            List.of("weekend"),
            List.of("weekend"));
  }

  @Test
  void ofTwoThatBeginTogetherTheOneThatCannotBeMetIsNamed() {
    give(timed("late", 60, 3, 12, false));

    WarmForecast forecast = foresee(timed("soon", 60, 2, 3, false));

    assertThat(forecast)
        .isEqualTo(new WarmForecast(Map.of(), Set.of(), Set.of("late"), Set.of(), List.of()));
    assertThat(foresee(timed("later", 60, 2, 13, false)).noRoom()).containsOnlyKeys(id("later"));
  }

  @Test
  void anOrderToReplaceDisplacesOnlyWhatCameBeforeIt() {
    give(order("before", 60, false));
    give(order("replacing", 60, true));
    give(order("after", 30, false));
    give(order("too large", 60, false));

    assertThat(kept(0)).containsExactly("replacing", "after");
    assertThat(plan(0).isReplaced(id("before"))).isTrue();
    assertThat(plan(0).isReplaced(id("too large"))).isFalse();
  }

  @Test
  void aReplacedShowThatIsOrderedAgainDoesNotTakeItsRoomBackAndSaysSo() {
    give(order("old", 60, false));
    give(order("new", 60, true));

    assertThat(foresee(order("old", 60, false)).noRoom()).containsOnlyKeys(id("old"));
    give(order("old", 60, false));
    assertThat(kept(0)).containsExactly("new");
  }

  @Test
  void aShowThatIsOrderedAgainKeepsItsRoomAndHoldsForLonger() {
    give(order("first", 60, false));
    give(order("second", 60, false));
    give(order("first", 60, false));

    assertThat(log.part(PlacementState.KIND).orders()).hasSize(2);
    assertThat(List.of(kept(0), kept(11), kept(12)))
        .containsExactly(List.of("first"), List.of("first"), List.of());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOrderToReplaceTakesTheRoomOfTheShowThatIsWatchedLeast(boolean allReplace) {
    give(order("popular", 40, allReplace));
    give(order("idle", 40, allReplace));
    watch("popular");
    give(order("third", 40, true));

    assertThat(kept(0)).containsExactly("third", "popular");
  }

  @Test
  void theSitesRankTheShowsTogether() {
    List<WarmForecast> sites =
        Stream.of(List.of("a", "b", "c"), List.of("b", "c", "a"), List.of("b", "a"))
            .map(ranking -> new WarmForecast(Map.of(), Set.of(), Set.of(), Set.of(), ranking))
            .toList();

    assertThat(order("new", 1, true).sparing(sites).spared()).containsExactly("b", "a", "c");
  }

  @Test
  void viewersDoNotBringAReplacedShowBackNorDoesTheNextReplacement() {
    give(order("replaced", 40, false));
    give(order("stayed", 40, false));
    give(order("third", 40, true));
    watch("replaced");
    assertThat(kept(0)).containsExactly("third", "stayed");

    give(order("fourth", 40, true));

    assertThat(kept(0)).containsExactly("fourth", "third");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aShowThatWasUnpublishedDisplacesNoneOnItsReturn(boolean replace) {
    give(order("gala", 40, false));
    give(order("republished", 40, replace));
    new CatalogueClient(log).commit(new CatalogueChange.Unpublish("republished", List.of()));
    give(order("standin", 40, false));

    sell("republished", Instant.MAX.minusSeconds(1));
    assertThat(kept(0)).containsExactly("gala", "standin");

    PlacementState.cancel(log, id("gala"), null).join().orThrow();
    assertThat(kept(0)).containsExactly("standin", "republished");
  }

  @Test
  void theVersionsOfOneOrderReplaceOthersTogetherAndCanBeCancelledApart() {
    give(order("other", 40, false));
    watch("other");
    give(order("newest", 40, true).withShows(List.of(id("newest"), publish("earlier", 40))));
    assertThat(kept(0)).containsExactly("newest", "earlier");

    PlacementState.cancel(log, id("earlier"), null).join().orThrow();

    assertThat(kept(0)).containsExactly("newest", "other");
  }

  @Test
  void aVersionThatDoesNotFitBesideTheOthersIsNamed() {
    WarmOrder both =
        order("newest", 60, true).withShows(List.of(id("newest"), publish("earlier", 60)));

    assertThat(foresee(both).noRoom()).containsOnlyKeys(id("earlier"));
  }

  @Test
  void ofTwoOrdersToReplaceAtOneTimeTheOneGivenLastWins() {
    give(timed("old", 60, 5, 5, true));
    give(timed("newest", 60, 4, 4, true));

    assertThat(kept(3)).containsExactly("newest");
    assertThat(plan(3).isReplaced(id("old"))).isTrue();
  }

  @Test
  void aShowingGivesWayLastAndIsNotPassedOffAsReplaced() {
    schedule("gala", 40);
    give(order("popular", 40, false));
    watch("popular");
    give(order("matinee", 40, true));
    assertThat(kept(0)).containsExactly("matinee", "gala");

    give(order("long", 60, true));

    assertThat(kept(0)).containsExactly("long");
    assertThat(plan(0).isReplaced(id("gala"))).isFalse();
  }

  @Test
  void theOrderThatBeganLastSetsTheRateAndAShowingLeavesItAlone() {
    List<String> shows = List.of(publish("gala", 10), publish("twin", 10));
    give(
        new WarmOrder(
            shows,
            List.of(),
            List.of(),
            nowMs,
            nowMs + 3 * HOUR_MS,
            nowMs + 3 * HOUR_MS,
            400,
            false));
    give(new WarmOrder(shows, List.of(), List.of(), nowMs, 0, nowMs, 4, false));
    schedule("gala", 10);

    assertThat(List.of(plan(0).mbps(id("gala")), plan(1).mbps(id("gala"))))
        .containsExactly(2.0, 200.0);
  }

  @Test
  void allOrdersUpToTheLimitAreKeptAndOneMoreIsRefused() {
    for (int show = 0; show < 1_000; show++) {
      PlacementState.order(log, order("show" + show, 0, false)).join().orThrow();
    }

    assertThat(kept(0)).hasSize(1_000);
    assertThatThrownBy(() -> give(order("more", 0, false))).hasMessageContaining("at most 1000");
  }

  private void give(WarmOrder order) {
    PlacementState.order(log, order.sparing(List.of(foresee(order)))).join().orThrow();
    nowMs += HOUR_MS;
  }

  private WarmOrder order(String title, long bytes, boolean replace) {
    return new WarmOrder(
        List.of(publish(title, bytes)), List.of(), List.of(), nowMs, 0, nowMs, 0, replace);
  }

  private WarmOrder timed(String title, long bytes, int atHours, int byHours, boolean replace) {
    return new WarmOrder(
        List.of(publish(title, bytes)),
        List.of(),
        List.of(),
        nowMs,
        nowMs + atHours * HOUR_MS,
        nowMs + byHours * HOUR_MS,
        0,
        replace);
  }

  private void schedule(String title, long bytes) {
    Showing showing =
        new Showing("premiere", publish(title, bytes), nowMs + 20 * HOUR_MS, "origin1", 600, false);
    Showings.schedule(log, showing, Instant.ofEpochMilli(nowMs)).join().orThrow();
  }

  private void watch(String title) {
    mostWatched.addFirst(id(title));
  }

  private String publish(String title, long bytes) {
    sizes.put(id(title), bytes);
    sell(title, Instant.EPOCH);
    return id(title);
  }

  private void sell(String title, Instant date) {
    new CatalogueClient(log)
        .commit(
            new CatalogueChange.Sell(
                new CatalogueChange.Copy(id(title), title, 100, 1, date, id(title), null), false));
  }

  private static String id(String title) {
    return Digest.of(title.getBytes(UTF_8)).toString();
  }

  private List<String> kept(int afterHours) {
    WarmPlan plan = plan(afterHours);
    return plan.kept().stream().map(plan::title).toList();
  }

  private WarmPlan plan(int afterHours) {
    return planOf(
        scheduleOf(log.part(PlacementState.KIND).orders()).at(nowMs + afterHours * HOUR_MS));
  }

  private WarmForecast foresee(WarmOrder order) {
    PlacementState state = log.part(PlacementState.KIND);
    return new WarmOutlook(
            scheduleOf(state.orders()),
            scheduleOf(state.with(log.index() + 1, order)),
            this::planOf)
        .of(order, nowMs, mostWatched);
  }

  private WarmSchedule scheduleOf(List<StandingOrder> orders) {
    return WarmSchedule.of(log, orders, "s1", "s1", nowMs, Long.MAX_VALUE);
  }

  private WarmPlan planOf(List<WarmSchedule.Claim> claims) {
    return new WarmPlan(claims, show -> Objects.requireNonNull(sizes.get(show)), 100);
  }
}
