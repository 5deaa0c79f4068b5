package com.lumendome.edge.site;

import static com.lumendome.protocol.Hello.Need.DISPLACED;
import static com.lumendome.protocol.Hello.Need.LAST_RESORT;
import static com.lumendome.protocol.Hello.Need.NEWCOMER;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.auction.Auction;
import com.lumendome.config.SteeringMode;
import com.lumendome.edge.site.SiteRig.Viewer;
import com.lumendome.edge.site.link.MachineShare;
import com.lumendome.edge.site.neighbors.SiblingLoads;
import com.lumendome.edge.site.neighbors.SiteReport;
import com.lumendome.edge.site.neighbors.SiteReport.Condition;
import com.lumendome.edge.site.neighbors.SiteReport.Offer;
import com.lumendome.edge.site.neighbors.SiteReport.Room;
import com.lumendome.edge.steering.Inquiries;
import com.lumendome.edge.steering.Reach;
import com.lumendome.edge.steering.SteeringConfig;
import com.lumendome.media.Bitrates;
import com.lumendome.protocol.Ability;
import com.lumendome.protocol.Hello.Need;
import com.lumendome.protocol.SiteMessage.Neighbors;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One machine of two. Each has 10 places and room for 34 base layers, of which it keeps half. */
class SiblingsViewersTest {
  private static final MachineShare HALF = new MachineShare(SiteRig.WIRE_BYTES_PER_SECOND, 10, 2);

  private final SiteRig rig = new SiteRig(new Auction());

  /** What the other machines say, ten times a second. */
  private final List<Map.Entry<String, byte[]>> words = new ArrayList<>();

  @BeforeEach
  void besideAnEmptySibling() {
    rig.site.share(HALF);
    rig.site.neighbors(Map.of("sibling", "ws://sibling"));
    rig.site.siblings(List.of("sibling"));
    siblingHolds(List.of());
    run(4_000);
  }

  @ParameterizedTest
  @CsvSource({"sibling, 7", "s2, 10"})
  void aSiblingsViewersTakePlacesAndAnotherSitesDoNot(String sender, int placesLeft) {
    rig.site.steer(
        new SteeringConfig(SteeringMode.PRICE, OptionalInt.empty(), new Reach(Map.of())));
    run(4_000);
    rig.abilities = Set.of(Ability.INVITED);
    for (String viewer : List.of("ann", "bob", "cy")) {
      rig.site.receive(sender, Inquiries.propose(viewer, SiteRig.SHOW), rig.nowUs);
      rig.join(viewer, NEWCOMER);
    }
    assertThat(rig.site.viewers()).isEqualTo(3);

    rig.abilities = Set.of();
    assertThat(admitted(names("v", 20), NEWCOMER)).hasSize(placesLeft);
  }

  @Test
  void aRushFillsAMachinesPlacesAtOnceAndNoMore() {
    assertThat(admitted(names("v", 100), NEWCOMER)).hasSize(10);
  }

  @Test
  void aFullMachineTakesAllOfItsFullSiblingsViewers() {
    siblingHolds(names("far", 17));
    run(100);
    assertThat(admitted(names("v", 100), LAST_RESORT))
        .hasSize(Thresholds.of(HALF).mostViewers(Bitrates.FULL_SIZE, false))
        .hasSize(17);

    words.clear();
    run(500);
    assertThat(admitted(names("waiter", 5), LAST_RESORT)).isEmpty();
    assertThat(admitted(names("far", 17), DISPLACED)).hasSize(17);
    run(10_000);
    assertThat(rig.site.status().baseMisses()).isZero();
  }

  /** The first two names have one {@link String#hashCode}. */
  @ParameterizedTest
  @CsvSource({"Aa, 1", "BB, 0"})
  void theRoomForASiblingsViewerIsNobodyElses(String comer, int count) {
    siblingHolds(List.of("Aa"));
    run(100);
    admitted(names("v", 100), LAST_RESORT);

    assertThat(admitted(List.of(comer), LAST_RESORT)).hasSize(count);
  }

  @ParameterizedTest
  @CsvSource({"10, 10, 7", "11, 9, 8", "17, 3, 14", "20, 0, 14", "34, 0, 0"})
  void whatASiblingHoldsPastItsShareIsNotGivenAwayHere(int held, int newcomers, int others) {
    siblingHolds(names("far", held));
    run(100);

    assertThat(admitted(names("v", 100), NEWCOMER)).hasSize(newcomers);
    assertThat(admitted(names("w", 100), LAST_RESORT)).hasSize(others);
  }

  @Test
  void butItsViewersMayComeBack() {
    siblingHolds(names("far", 20));
    run(100);

    assertThat(admitted(names("far", 20), NEWCOMER)).hasSize(10);
  }

  @Test
  void aMachineThatStartsWaitsForItsSiblingsWordButNotLong() {
    SiteRig started = new SiteRig(new Auction());
    started.site.share(HALF);
    started.site.siblings(List.of("sibling"));
    started.run(350);
    assertThat(started.join("ann", LAST_RESORT).closed).isTrue();
    started.run(25);
    assertThat(started.join("ann", NEWCOMER).closed).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"0, 1000, 34", "9, 59000, 25", "9, 60100, 34"})
  void roomIsKeptForThoseWhomASilentSiblingHadForAMinute(int held, int silentMs, int count) {
    siblingHolds(names("far", held));
    run(100);
    words.clear();
    run(silentMs);

    assertThat(admitted(names("v", 100), LAST_RESORT)).hasSize(count);
  }

  @Test
  void aMachineThatIsCutOffGivesNoPlaceAwayThatItsViewersLeave() {
    siblingHolds(names("far", 17));
    run(100);
    List<Viewer> leaving = admitted(names("v", 17), LAST_RESORT);
    words.clear();
    rig.registrarUp = false;
    run(2_000);
    leaving.forEach(it -> rig.site.closed(it.session));
    run(50_000);

    assertThat(admitted(names("new", 5), LAST_RESORT)).isEmpty();
    assertThat(admitted(names("v", 17), NEWCOMER)).hasSize(17);
  }

  @Test
  void itsSiblingHearsOfAPlaceThatIsKeptForAReloadAsTaken() {
    siblingHolds(names("far", 17));
    run(100);
    rig.site.closed(admitted(names("v", 100), LAST_RESORT).getLast().session);
    run(4_900);
    assertThat(lastLoad()).isEqualTo(SiblingLoads.encode(-7, 17 * SiteRig.BASE_RATE));
    run(300);
    assertThat(lastLoad()).isEqualTo(SiblingLoads.encode(-6, 16 * SiteRig.BASE_RATE));
  }

  @ParameterizedTest
  @CsvSource({"9, 3", "10, 0"})
  void aNewcomerToAFullMachineHearsWhetherItsSiblingHasRoom(int held, int room) {
    rig.site.neighbors(Map.of("sibling", "ws://sibling", "s2", "ws://s2"));
    siblingHolds(names("far", held));
    run(200);
    admitted(names("v", 10), NEWCOMER);

    Neighbors told = rig.join("late", NEWCOMER).got(Neighbors.class).getLast();

    assertThat(told.sites())
        .extracting(it -> it.address() + " " + it.room())
        .contains("ws://sibling " + room);
  }

  @Test
  void theMachinesShareOneBoundOnViewersTakenOnTheirWord() {
    rig.site.neighbors(Map.of("sibling", "ws://sibling", "s2", "ws://s2"));
    siblingHolds(names("far", 10));
    Offer roomForTwelve = new Offer(Room.NEWCOMERS, 12, 12);
    words.add(Map.entry("s2", SiteReport.of(Condition.WELL, roomForTwelve, List.of()).encode()));
    run(100);

    assertThat(admitted(names("v", 100), LAST_RESORT)).hasSize(10 + 12 / 2);
  }

  @Test
  void aWellSiblingsViewersAreTakenOnTheirWordAsFarAsItsCrashCouldSendThem() {
    rig.site.neighbors(Map.of("sibling", "ws://sibling", "s2", "ws://s2"));
    siblingHolds(names("far", 30));
    Offer roomForOne = new Offer(Room.NEWCOMERS, 1, 1);
    words.add(Map.entry("s2", SiteReport.of(Condition.WELL, roomForOne, List.of()).encode()));
    run(100);

    assertThat(admitted(names("far", 30), LAST_RESORT)).as("beside the usual 5").hasSize(5 + 12);
  }

  private byte[] lastLoad() {
    return rig.toNeighbors.stream().filter(SiblingLoads::handles).toList().getLast();
  }

  private void siblingHolds(List<String> viewers) {
    int held = viewers.size();
    Offer offer = new Offer(held < 10 ? Room.NEWCOMERS : Room.DISPLACED, 12 - held, 10);
    words.clear();
    words.add(Map.entry("sibling", SiteReport.of(Condition.WELL, offer, viewers).encode()));
    words.add(Map.entry("sibling", SiblingLoads.encode(10 - held, held * SiteRig.BASE_RATE)));
  }

  private void run(int ms) {
    for (int done = 0; done < ms; done += 100) {
      words.forEach(it -> rig.site.receive(it.getKey(), it.getValue(), rig.nowUs));
      rig.run(100);
    }
  }

  private static List<String> names(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(n -> prefix + n).toList();
  }

  private List<Viewer> admitted(List<String> names, Need need) {
    return names.stream()
        .map(name -> rig.new Viewer(name, rig.nowUs, need))
        .filter(viewer -> !viewer.closed)
        .toList();
  }
}
