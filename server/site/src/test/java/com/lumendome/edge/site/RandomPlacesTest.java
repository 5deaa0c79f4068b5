package com.lumendome.edge.site;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.edge.site.SiteRig.Viewer;
import com.lumendome.edge.site.link.LinkBudget;
import com.lumendome.media.Digest;
import com.lumendome.protocol.Hello.Need;
import com.lumendome.protocol.ViewerMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * More viewers than fit come to a site of one to four machines. They reload, switch cameras, move
 * and open the next show, while machines are drained, resized and killed. The test keeps its own
 * books. {@code -Dplaces.seeds=1000} tries more seeds.
 */
class RandomPlacesTest {
  /** A provisional place's grace, and the steps in which the machines give such places back. */
  private static final long SETTLES_US = 7_000_000;

  private static final long RESUMES_US = 3_000_000;
  private static final Digest LIGHT = ScaledShow.HALF.id();
  private static final double LIGHT_RATE = ScaledShow.HALF.baseRate();
  private static final long NEVER = Long.MAX_VALUE;

  private final List<Person> people = new ArrayList<>();
  private Random random;
  private MachinesRig rig;
  private int draining = -1;
  private long withinLimitAtUs;
  private long reopenedAtUs;

  private final class Person {
    final String name = "v" + people.size();
    Digest show = anyShow();
    @Nullable Viewer viewer;
    int machine = anyMachine();
    Need need = Need.NEWCOMER;
    long asksAtUs = rig.nowUs() + random.nextLong(5_000_000);

    /** While it is away for a reload or a switch: the show for which it had its place. */
    @Nullable Digest hadPlaceFor;

    /** It came back so soon with the next show that a machine may have taken it by mistake. */
    long mayBeSentAwayUntilUs;

    long resumesByUs = NEVER;

    void act() {
      assertThat(rig.nowUs()).as(name + " resumes after a crash by").isLessThan(resumesByUs);
      if (viewer != null && viewer.closed) {
        assertThat(rig.nowUs()).as(name + " is sent away by").isLessThan(mayBeSentAwayUntilUs);
        viewer.bidding = false;
        seek(Need.LAST_RESORT, random.nextLong(100_000));
      } else if (viewer == null && rig.nowUs() >= asksAtUs) {
        ask();
      } else if (viewer != null && machine == draining && random.nextInt(20) == 0) {
        move(Need.LAST_RESORT);
      }
    }

    void ask() {
      machine = hadPlaceFor == null ? anyMachine() : machine;
      Viewer asked = rig.ask(machine, name, need, show);
      if (!asked.closed) {
        viewer = asked;
        hadPlaceFor = null;
        resumesByUs = NEVER;
        if (mayBeSentAwayUntilUs > rig.nowUs()) {
          mayBeSentAwayUntilUs = rig.nowUs() + 2 * SETTLES_US;
        }
      } else if (hadPlaceFor != null) {
        assertThat(rateOf(show)).as(name + " is refused").isGreaterThan(rateOf(hadPlaceFor));
        show = hadPlaceFor;
        seek(need, 1_000_000);
      } else {
        seek(Need.LAST_RESORT, random.nextLong(resumesByUs == NEVER ? 1_200_000 : 300_000));
      }
    }

    void seek(Need latest, long afterUs) {
      viewer = null;
      need = latest;
      asksAtUs = rig.nowUs() + afterUs;
    }

    void move(Need claimed) {
      int to = anyMachine();
      Viewer old = viewer;
      Viewer asked = to == machine || to == draining ? null : rig.ask(to, name, claimed, show);
      if (asked != null && !asked.closed) {
        rig.run(MachinesRig.STEP_MS); // It rests the old one once the new one has delivered.
        old.bidding = false;
        rig.site(machine).receive(old.session, new ViewerMessage.Rest(), rig.nowUs());
        viewer = asked;
        machine = to;
      }
    }

    void doSomething() {
      int what = random.nextInt(5);
      if (what == 0) {
        move(random.nextBoolean() ? Need.NEWCOMER : Need.LAST_RESORT);
      } else if (what <= 2) {
        rig.hangUp(machine, viewer);
        hadPlaceFor = mayBeSentAwayUntilUs > rig.nowUs() ? null : show;
        show = what == 1 ? show : anyShow();
        seek(what == 1 ? Need.NEWCOMER : Need.DISPLACED, random.nextLong(4_000_000));
      } else {
        reopen();
      }
    }

    void reopen() {
      rig.leave(machine, viewer);
      show = anyShow();
      seek(Need.NEWCOMER, random.nextLong(3_000_000));
      reopenedAtUs = rig.nowUs();
      mayBeSentAwayUntilUs = rig.nowUs() + SETTLES_US;
    }

    boolean plays() {
      return viewer != null && !viewer.closed;
    }
  }

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("places.seeds", 24));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void aSiteHoldsWhatItCanServeAfterACrashAndNobodyLosesAPlace(int seed) {
    random = new Random(seed * 0x9E3779B97F4A7C15L);
    rig = new MachinesRig(1 + seed % 4);
    while (people.size() < 60 * Math.max(1, machines() - 1)) {
      people.add(new Person());
    }
    run(8_000, 0);
    assertThat(playingRate()).as("the site is full").isGreaterThan(0.85 * limit());
    for (int round = 0; round < 5; round++) {
      switch (random.nextInt(machines() == 1 ? 3 : 5)) {
        case 0 -> run(10_000, 4);
        case 1 -> people.stream().filter(Person::plays).forEach(Person::reopen);
        case 2 -> rig.resize(rig.share.rate() * (1 + random.nextDouble(0.05)));
        case 3 -> drain();
        default -> crash();
      }
      run(5_000, 10);
    }
    run(15_000, 0);
    assertThat(playingRate()).as("the site is full again").isGreaterThan(0.85 * limit());
  }

  private void drain() {
    run(5_500, 0); // A draining machine keeps no places.
    draining = anyMachine();
    rig.site(draining).drain();
    run(8_000, 0);
    rig.site(draining).undrain();
    draining = -1;
  }

  private void crash() {
    run((int) Math.max(5_500, (reopenedAtUs + 2 * SETTLES_US - rig.nowUs()) / 1_000), 0);
    int lost = anyMachine();
    rig.dead.add(lost);
    for (Person person : people) {
      if (person.plays() && person.machine == lost) {
        person.seek(Need.DISPLACED, random.nextLong(600_000));
        person.resumesByUs = rig.nowUs() + RESUMES_US;
      }
    }
    run(4_000, 0);
    run(random.nextInt(6_000), 10);
    rig.restart(lost);
  }

  /** One who plays does something in one of so many steps; nobody does with 0. */
  private void run(int ms, int oneIn) {
    for (long untilUs = rig.nowUs() + ms * 1_000L; rig.nowUs() < untilUs; ) {
      rig.run(MachinesRig.STEP_MS);
      people.forEach(Person::act);
      Person person = people.get(random.nextInt(people.size()));
      if (oneIn > 0 && random.nextInt(oneIn) == 0 && person.plays()) {
        person.doSomething();
      }
      check();
    }
  }

  private void check() {
    for (int machine = 0; machine < machines(); machine++) {
      assertThat(playingRateAt(machine))
          .as("base layers at machine " + machine)
          .isLessThanOrEqualTo(0.95 * LinkBudget.PAYLOAD_SHARE * rig.share.rate());
    }
    withinLimitAtUs = playingRate() <= limit() ? rig.nowUs() : withinLimitAtUs;
    assertThat(rig.nowUs() - withinLimitAtUs)
        .as("for how long the site has held %.3f times its limit", playingRate() / limit())
        .isLessThan(SETTLES_US);
  }

  private double limit() {
    return Thresholds.of(rig.share).baseRate() * Math.max(1, machines() - 1);
  }

  private double playingRate() {
    return IntStream.range(0, machines()).mapToDouble(this::playingRateAt).sum();
  }

  private double playingRateAt(int machine) {
    return people.stream()
        .filter(it -> it.plays() && it.machine == machine)
        .mapToDouble(it -> rateOf(it.show))
        .sum();
  }

  private static double rateOf(Digest show) {
    return show.equals(LIGHT) ? LIGHT_RATE : SiteRig.BASE_RATE;
  }

  private Digest anyShow() {
    return random.nextBoolean() ? SiteRig.SHOW : LIGHT;
  }

  private int machines() {
    return rig.machines.size();
  }

  private int anyMachine() {
    int machine = random.nextInt(machines());
    return rig.dead.contains(machine) ? anyMachine() : machine;
  }
}
