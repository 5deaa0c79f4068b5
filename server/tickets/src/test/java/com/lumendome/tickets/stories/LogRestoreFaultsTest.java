package com.lumendome.tickets.stories;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lumendome.control.ChangeId;
import com.lumendome.control.Outcome;
import com.lumendome.control.Tally;
import com.lumendome.control.replica.LogWorld;
import com.lumendome.control.replica.SimulatedDisk;
import com.lumendome.control.wire.LogCall;
import com.lumendome.keys.Keys;
import com.lumendome.state.access.AccessChange;
import com.lumendome.tickets.Denial;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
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
        List.of(),
        1);
    history.confirmed(1);
    assertThatThrownBy(() -> history.checkKept(Set.of())).hasMessageContaining("dropped");
    assertThatThrownBy(() -> history.checkSite(List.of(1L, 1L), _ -> Optional.empty()))
        .hasMessageContaining("once");
    assertThatThrownBy(() -> history.checkSite(List.of(1L), _ -> Optional.of(Denial.Kind.TICKET)))
        .hasMessageContaining("works");
    history.revoked("ann", 2);
    assertThatThrownBy(() -> history.checkSite(List.of(2L), _ -> Optional.empty()))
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

    Story(long seed, Keys keys) {
      world = LogWorld.founded(seed);
      random = world.random;
      tickets = new SimulatedTickets(world, keys);
      if (seed % 25 == 24) {
        world.outgrowTheRing();
        world.members.forEach(world::start);
      }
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

    private void sell(String viewer) {
      ifUp(
          "o1",
          () ->
              tickets
                  .sell(viewer)
                  .ifPresent(
                      ticket -> history.sold(ticket, List.copyOf(world.numbers("o1")), commit())));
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
      history.owesOnly(held());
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
        CompletableFuture<String> done = world.beginRebuild(asked);
        world.runUntil(90_000, done::isDone);
        if (asked.from() != null || asksForMerge) {
          history.owesOnly(Set.of());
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
          history.checkSite(world.numbers(site), ticket -> tickets.show(site, ticket));
        }
      }
    }

    /** On any node's disk. */
    private Set<Long> held() {
      Set<Long> held = new TreeSet<>();
      nodes().forEach(id -> held.addAll(world.numbersOnDisk(id)));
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
