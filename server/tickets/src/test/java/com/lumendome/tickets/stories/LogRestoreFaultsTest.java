package com.lumendome.tickets.stories;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lumendome.control.ChangeId;
import com.lumendome.control.Format;
import com.lumendome.control.FormatGate;
import com.lumendome.control.Outcome;
import com.lumendome.control.Tally;
import com.lumendome.control.history.ControlState;
import com.lumendome.control.history.Generation;
import com.lumendome.control.history.LogPosition;
import com.lumendome.control.replica.LogWorld;
import com.lumendome.control.replica.SimulatedDisk;
import com.lumendome.control.wire.LogCall;
import com.lumendome.keys.Keys;
import com.lumendome.state.access.AccessChange;
import com.lumendome.tickets.Denial;
import com.lumendome.tickets.TicketJudge;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Random restores, rebuilds and changes of the group, in virtual time. {@code -Dlog.seeds=N} plays
 * more, and {@code -Dlog.seed=S} one.
 */
class LogRestoreFaultsTest {
  @TempDir Path folder;

  @Test
  void nothingConfirmedIsDroppedUnaskedAndEveryRevocationActs() throws IOException {
    Keys keys = SimulatedTickets.keysIn(folder);
    LogWorld.playSeeds(25, seed -> new Story(seed, keys).play(() -> {}));
  }

  /** A third begin in the format of release 0.7.0, to which their restores go back. */
  @Test
  void soAmidSkippedNodesRepeatedRefundsSalesInProgressAndAnUpgrade() throws IOException {
    Keys keys = SimulatedTickets.keysIn(folder);
    LogWorld.playSeeds(
        24,
        seed -> {
          Story story = new Story(seed % 3 == 0 ? beforeGate(seed) : LogWorld.founded(seed), keys);
          story.play(story::actWider);
        });
  }

  static LogWorld beforeGate(long seed) {
    try {
      return LogWorld.beginIn(Format.OF_0_7, seed);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Test
  void noKeyOfAnUnexpiredTicketCanBeRetired() throws IOException {
    Keys folderOfKeys = SimulatedTickets.keysIn(folder);
    LogWorld.playSeeds(
        12,
        seed -> {
          Story story = new Story(seed, folderOfKeys);
          // Nothing can notice a restore of running machines, with their memory.
          story.restoresWithMemory = List.of(false, false);
          SimulatedKeys keys = new SimulatedKeys(story.world);
          story.play(
              () -> {
                keys.checkNoneCanBeRetired();
                keys.sellAndRotate();
              });
        });
  }

  @Test
  void theJudgeRejectsEachBrokenPromise() throws IOException {
    RestoreHistory history = new RestoreHistory();
    history.sold(
        new SimulatedTickets(LogWorld.founded(0), SimulatedTickets.keysIn(folder))
            .sell("ann")
            .orElseThrow(),
        new Generation(0, 0),
        List.of(),
        1);
    history.confirmed(1);
    assertThatThrownBy(() -> history.checkKept(Set.of())).hasMessageContaining("dropped");
    assertThatThrownBy(
            () -> history.checkSite(List.of(1L, 1L), Optional.empty(), _ -> Optional.empty()))
        .hasMessageContaining("once");
    assertThatThrownBy(
            () ->
                history.checkSite(
                    List.of(1L), Optional.empty(), _ -> Optional.of(Denial.Kind.TICKET)))
        .hasMessageContaining("works");
    history.revoked("ann", 2);
    assertThatThrownBy(
            () -> history.checkSite(List.of(2L), Optional.empty(), _ -> Optional.empty()))
        .hasMessageContaining("ends every");
  }

  private static final class Story {
    private static final List<String> VIEWERS = List.of("ann", "bob", "cat");

    private final LogWorld world;
    private final Random random;
    private final SimulatedTickets tickets;
    private final RestoreHistory history = new RestoreHistory();
    private final List<Map<String, SimulatedDisk>> backups = new ArrayList<>();
    private final List<Runnable> lateTries = new ArrayList<>();
    private List<Boolean> restoresWithMemory = List.of(true, false, false);
    private long lastNumber;
    private int groups;
    private boolean hasSkipped;

    Story(long seed, Keys keys) {
      this(LogWorld.founded(seed), keys);
      if (seed % 25 == 24) {
        world.outgrowTheRing();
        world.members.forEach(world::start);
      }
    }

    Story(LogWorld world, Keys keys) {
      this.world = world;
      random = world.random;
      tickets = new SimulatedTickets(world, keys);
    }

    void play(Runnable atOriginAfterEachStep) {
      world.mostDelayMs = 1 + random.nextInt(20);
      for (int step = 0; step < 100; step++) {
        act();
        world.run(random.nextInt(1_500));
        check();
        ifUp("o1", atOriginAfterEachStep);
      }
      mend();
      rebuild(new LogCall.Rebuild(null, false));
      check();
      if (!allCaughtUp()) {
        rebuild(
            new LogCall.Rebuild(
                Collections.max(nodes(), Comparator.comparingLong(id -> world.log(id).index())),
                false));
      }
      world.runUntil(10_000, this::allCaughtUp);
      assertThat(commit()).as(world::toString).isPositive();
    }

    private void act() {
      if (backups.isEmpty()) {
        backUp();
      }
      String viewer = any(VIEWERS);
      switch (random.nextInt(24)) {
        case 0, 1, 2, 3 -> sell(viewer);
        case 4, 5, 6 -> revoke(viewer);
        case 7 -> world.kill(any(nodes()));
        case 8 -> world.kill(any(List.of("s1", "s2")));
        case 9 -> cutOff(any(world.members));
        case 10 -> backUp();
        case 11, 12, 13 -> restore();
        case 14 -> rebuild(new LogCall.Rebuild(null, false));
        case 15 -> rebuild(new LogCall.Rebuild(any(nodes()), random.nextBoolean()));
        case 16 -> regroup();
        case 17 -> ifUp("o1", world::lengthen);
        case 18 -> ifUp("o1", this::retryLater);
        case 19 -> stepClock(any(nodes()));
        default -> mend();
      }
    }

    /** A third of the steps get one more deed. The origin is up. */
    void actWider() {
      String viewer = any(VIEWERS);
      switch (random.nextInt(18)) {
        case 0, 1 -> skipTheKeeperOfARevocation(viewer);
        case 2 -> IntStream.range(0, 9 + random.nextInt(4)).forEach(_ -> revoke(viewer));
        case 3, 4 -> tickets.sell(viewer, () -> revoke(viewer)).ifPresent(this::note);
        case 5 -> world.finish(FormatGate.pass(world.log("o1")));
        default -> {}
      }
      check();
    }

    /** All nodes but one go back to a backup, and sell again before that one returns. */
    private void skipTheKeeperOfARevocation(String viewer) {
      backUp();
      Map<String, SimulatedDisk> others = new TreeMap<>(any(backups));
      others.replaceAll((_, disk) -> disk.backup());
      others.remove(any(List.of("s1", "s2", world.members.getLast())));
      revoke(viewer);
      world.run(500);
      stopAll();
      world.restore(others);
      history.owesOnly(haveParted(others.keySet()) ? heldByEveryCopy() : heldBy(others.keySet()));
      world.heal();
      others.keySet().forEach(world::start);
      world.run(2_000);
      history.mayMerge = true;
      hasSkipped = true;
      rebuild(new LogCall.Rebuild(null, true));
      world.run(2_000);
      sell(viewer);
      if (random.nextBoolean()) {
        mend();
      }
    }

    private void sell(String viewer) {
      ifUp("o1", () -> tickets.sell(viewer).ifPresent(this::note));
    }

    private void note(TicketJudge.Admitted sold) {
      Generation generation = world.log("o1").state.generation();
      history.sold(sold, generation, List.copyOf(world.numbers("o1")), commit());
    }

    private void revoke(String viewer) {
      ifUp(
          "o1",
          () ->
              history.revoked(
                  viewer,
                  switch (tickets.revoke(viewer)) {
                    case Outcome.Committed _ -> commit();
                    case Outcome.NotCommitted _ -> RestoreHistory.NEVER;
                    default -> 0;
                  }));
    }

    /** A command whose second try, through another node, may come much later. */
    private void retryLater() {
      byte[] change = Tally.change(++lastNumber, Long.BYTES);
      ChangeId id = new ChangeId(random.nextLong(), world.log("o1").index());
      world.finish(world.log("o1").propose(id, Tally.KIND, change));
      lateTries.add(() -> world.finish(world.log("s2").propose(id, Tally.KIND, change)));
      ifUp("s2", any(lateTries));
    }

    /** The next number, or 0 if it is not confirmed. */
    private long commit() {
      long number = ++lastNumber;
      if (!(world.propose("o1", number) instanceof Outcome.Committed)) {
        return 0;
      }
      history.confirmed(number);
      return number;
    }

    private void backUp() {
      backups.add(world.backUpWithMemory(nodes()));
    }

    private void cutOff(String member) {
      if (random.nextBoolean()) {
        world.separate(member, nodes());
      } else {
        world.members.forEach(other -> world.forbidToDial(other, member));
      }
    }

    /** Its monotonic clock jumps, as after a suspend, and the origins' wall clocks go anywhere. */
    private void stepClock(String id) {
      ifUp(id, () -> world.pause(id, random.nextInt(5_000)));
      AccessChange hour = new AccessChange.HourPassed(random.nextInt(3), random.nextLong(1L << 33));
      ifUp("o1", () -> world.finish(hour.proposeTo(world.log("o1"))));
    }

    /**
     * Puts back files or images of some nodes, and starts those in any order. Only a whole cluster
     * goes back to folders that it takes for its own.
     */
    private void restore() {
      if (backups.isEmpty()) {
        return;
      }
      boolean withMemory = any(restoresWithMemory);
      Map<String, SimulatedDisk> some = new TreeMap<>(any(backups));
      if (!withMemory && random.nextInt(3) > 0) {
        some.keySet().removeIf(id -> random.nextInt(10) < (world.members.contains(id) ? 1 : 7));
      }
      some.replaceAll((_, disk) -> withMemory ? disk : disk.backup());
      stopAll();
      world.restore(some);
      // A log that went on without a node takes only the denials of that node's copy.
      history.owesOnly(hasSkipped && haveParted(nodes()) ? heldByEveryCopy() : held());
      startInAnyOrder();
      revoke(any(VIEWERS));
    }

    private void regroup() {
      stopAll();
      groups++;
      world.members = Stream.of("a", "b", "c").map(letter -> "r" + groups + letter).toList();
      world.members.forEach(id -> world.disks.put(id, new SimulatedDisk()));
      backups.clear();
      history.owesOnly(held());
      startInAnyOrder();
    }

    /** The operator's word to drop changes also gives up the backups that have them. */
    private void rebuild(LogCall.Rebuild asked) {
      if (world.isUp(world.members.getFirst())) {
        boolean asksForMerge =
            nodes().stream()
                .filter(world::isUp)
                .anyMatch(id -> String.valueOf(world.log(id).health().trouble()).contains("merge"));
        history.mayMerge |= asked.from() != null || asksForMerge;
        Set<Long> inEveryCopy = heldByEveryCopy();
        CompletableFuture<String> done = world.beginRebuild(asked);
        world.runUntil(90_000, done::isDone);
        if (asked.from() != null || asksForMerge) {
          history.owesOnly(inEveryCopy);
          backups.clear();
        }
      }
    }

    private void stopAll() {
      nodes().forEach(world::kill);
      world.run(5_000);
    }

    /** Half the time the members come first, and now and then a node stays down. */
    private void startInAnyOrder() {
      List<String> order = new ArrayList<>(nodes());
      if (random.nextBoolean()) {
        Collections.shuffle(order, random);
      }
      if (random.nextInt(3) == 0) {
        order.remove(any(order));
      }
      world.heal();
      for (String id : order) {
        world.start(id);
        world.run(random.nextInt(3) * 2_000L);
      }
    }

    private void mend() {
      world.heal();
      nodes().stream().filter(id -> !world.isUp(id)).forEach(world::start);
      world.run(6_000);
    }

    private void check() {
      history.checkKept(held());
      for (String site : List.of("s1", "s2")) {
        if (world.isUp(site) && world.log(site).caughtUp()) {
          ControlState copy = world.log(site).state;
          long begun = copy.generation().number() * LogPosition.GENERATION;
          history.checkSite(
              world.numbers(site),
              Optional.of(copy.generation()).filter(_ -> !copy.isBefore(Format.OF_0_8, begun)),
              ticket -> tickets.show(site, ticket));
        }
      }
    }

    /** On any node's disk. */
    private Set<Long> held() {
      return heldBy(nodes());
    }

    /** What no choice between the copies may drop. */
    private Set<Long> heldByEveryCopy() {
      Set<Long> held = held();
      nodes().stream()
          .filter(id -> world.stateOnDisk(id).index() > 0)
          .forEach(id -> held.retainAll(Set.copyOf(world.numbersOnDisk(id))));
      return held;
    }

    private boolean haveParted(Collection<String> ids) {
      List<ControlState> copies = ids.stream().map(world::stateOnDisk).toList();
      return copies.stream()
          .noneMatch(
              longest -> copies.stream().allMatch(it -> longest.ancestry().has(it.lastEntry())));
    }

    private Set<Long> heldBy(Collection<String> ids) {
      Set<Long> held = new TreeSet<>();
      ids.forEach(id -> held.addAll(world.numbersOnDisk(id)));
      return held;
    }

    private boolean allCaughtUp() {
      return nodes().stream()
          .allMatch(id -> world.log(id).caughtUp() && world.log(id).health().hearsLeader());
    }

    private void ifUp(String id, Runnable deed) {
      if (world.isUp(id)) {
        deed.run();
      }
    }

    private List<String> nodes() {
      return Stream.concat(world.members.stream(), LogWorld.FOLLOWERS.stream()).toList();
    }

    private <T> T any(List<T> some) {
      return some.get(random.nextInt(some.size()));
    }
  }
}
