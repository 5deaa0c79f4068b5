package com.lumendome.edge.site;

import static com.lumendome.protocol.Hello.Need.DISPLACED;
import static com.lumendome.protocol.Hello.Need.NEWCOMER;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.auction.Auction;
import com.lumendome.edge.site.link.MachineShare;
import com.lumendome.media.Bitrates;
import com.lumendome.protocol.Hello.Need;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A site for 20. One of its two machines has crashed, and the other holds all 20 viewers. */
class PartedMachinesTest {
  private static final MachineShare HALF = new MachineShare(SiteRig.WIRE_BYTES_PER_SECOND, 10, 2);

  private SiteRig survivor = beside("s2", new SiteRig(new Auction()));
  private SiteRig other = beside("s1", survivor.start("s2", new Auction()));
  private boolean survivorRuns = true;
  private boolean otherRuns = true;
  private boolean survivorHears = true;
  private boolean otherHears = true;

  @BeforeEach
  void failOver() {
    run(4_000);
    assertThat(admitted(survivor, "v", 10, NEWCOMER)).isEqualTo(10);
    assertThat(admitted(other, "w", 10, NEWCOMER)).isEqualTo(10);
    run(1_000);
    otherRuns = false;
    run(500);
    assertThat(admitted(survivor, "w", 10, DISPLACED)).isEqualTo(10);
    run(10_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneThatRestartsAndCannotHearItsSiblingGivesNoPlaceAwayTwice(boolean isHeard) {
    restartUnhearing();
    survivorHears = isHeard;

    assertThat(newcomersAdmittedIn(70_000)).isZero();
    assertThat(other.site.silentSiblings()).containsExactly("s1");
  }

  @Test
  void norIfItReachesTheRegistrarsLate() {
    restartUnhearing();
    other.registrarUp = false;
    assertThat(newcomersAdmittedIn(700)).isZero();

    other.registrarUp = true;
    assertThat(newcomersAdmittedIn(3_000)).isZero();
  }

  @Test
  void norIfTheCutBeginsLaterAndOutlastsTheSiblingsLastWord() {
    restartUnhearing();
    otherHears = true;
    survivorHears = true;
    run(1_000);
    otherHears = false;
    survivorHears = false;

    assertThat(newcomersAdmittedIn(70_000)).isZero();
  }

  @Test
  void itTakesAllOfThatSiblingsViewersWhenThatDies() {
    restartUnhearing();
    run(5_000);
    survivorRuns = false;
    run(500);

    assertThat(admitted(other, "v", 10, DISPLACED) + admitted(other, "w", 10, DISPLACED))
        .isEqualTo(20);
  }

  @Test
  void besideADeadSiblingItFillsItsPlacesAtOnce() {
    survivorRuns = false;
    restartUnhearing();
    run(375);

    assertThat(admitted(other, "new", 20, NEWCOMER)).isEqualTo(10);
  }

  @Test
  void whatItTookWhileCutOffLeavesOnceItIsHeard() {
    restartUnhearing();
    other.registrarUp = false;
    run(1_000);
    int most = Thresholds.of(HALF).mostViewers(Bitrates.FULL_SIZE, false);
    List<SiteRig.Viewer> taken =
        IntStream.range(0, 2 * most)
            .mapToObj(n -> other.new Viewer("late" + n, other.nowUs, Need.LAST_RESORT))
            .toList();

    other.registrarUp = true;
    otherHears = true;
    survivorHears = true;
    run(3_000);

    assertThat(taken.stream().filter(it -> !it.closed).count())
        .as("viewers past what survives")
        .isLessThanOrEqualTo(most);
    assertThat(survivor.site.viewers()).isEqualTo(20);
    assertThat(other.site.viewers()).isEqualTo(2 * most - 20);
    assertThat(taken.subList(0, 2 * most - 20)).noneMatch(it -> it.closed);
  }

  @Test
  void whatItTookBesideADeadSiblingStaysWhenThatReturnsEmpty() {
    survivorRuns = false;
    restartUnhearing();
    other.registrarUp = false;
    run(1_000);
    long taken = admitted(other, "late", 100, Need.LAST_RESORT);
    run(1_000);

    other.registrarUp = true;
    run(2_000);
    survivor = beside("s2", other.start("s1", new Auction()));
    survivorRuns = true;
    otherHears = true;
    survivorHears = true;
    run(3_000);

    assertThat(taken).isGreaterThan(Thresholds.of(HALF).mostViewers(Bitrates.FULL_SIZE, false));
    assertThat(other.site.viewers()).isEqualTo(taken);
  }

  private void restartUnhearing() {
    other = beside("s1", survivor.start("s2", new Auction()));
    otherRuns = true;
    otherHears = false;
    survivorHears = false;
  }

  private static SiteRig beside(String sibling, SiteRig machine) {
    machine.site.share(HALF);
    machine.site.neighbors(Map.of(sibling, "ws://" + sibling));
    machine.site.siblings(List.of(sibling));
    return machine;
  }

  private long newcomersAdmittedIn(int ms) {
    long count = 0;
    for (int done = 0; done < ms; done += done < 2_000 ? 25 : 1_000) {
      run(done < 2_000 ? 25 : 1_000);
      count += admitted(other, "new" + other.nowUs, 1, NEWCOMER);
    }
    return count;
  }

  private void run(int ms) {
    for (int done = 0; done < ms; done += 25) {
      step(survivor, survivorRuns, "s1", other, otherRuns && otherHears);
      step(other, otherRuns, "s2", survivor, survivorRuns && survivorHears);
    }
  }

  private static void step(SiteRig machine, boolean runs, String id, SiteRig to, boolean heard) {
    if (runs) {
      machine.run(25);
    } else {
      machine.nowUs += 25_000;
    }
    if (heard) {
      machine.toNeighbors.forEach(message -> to.site.receive(id, message, to.nowUs));
    }
    machine.toNeighbors.clear();
  }

  private static long admitted(SiteRig machine, String prefix, int count, Need need) {
    return IntStream.range(0, count)
        .mapToObj(n -> machine.new Viewer(prefix + n, machine.nowUs, need))
        .filter(viewer -> !viewer.closed)
        .count();
  }
}
