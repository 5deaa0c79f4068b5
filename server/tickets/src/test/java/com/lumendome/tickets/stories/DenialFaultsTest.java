package com.lumendome.tickets.stories;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.control.ControlView;
import com.lumendome.control.FormatGate;
import com.lumendome.control.LostChanges;
import com.lumendome.control.Outcome;
import com.lumendome.control.Proposer;
import com.lumendome.control.history.Ancestry;
import com.lumendome.control.history.ControlState;
import com.lumendome.control.replica.LogWorld;
import com.lumendome.control.replica.SimulatedDisk;
import com.lumendome.control.wire.LogCall;
import com.lumendome.keys.Keys;
import com.lumendome.media.Digest;
import com.lumendome.state.access.AccessChange;
import com.lumendome.state.access.AccessState;
import com.lumendome.state.access.RevocationKey;
import com.lumendome.state.catalogue.CatalogueChange;
import com.lumendome.state.catalogue.ShowCatalogue;
import com.lumendome.state.catalogue.Showing;
import com.lumendome.state.catalogue.Showings;
import com.lumendome.state.erasures.Ban;
import com.lumendome.state.erasures.ErasureChange;
import com.lumendome.state.erasures.Erasures;
import com.lumendome.tickets.TicketJudge;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Random crashes, power cuts, network cuts, restores and rebuilds, in virtual time. {@code
 * -Dlog.seeds=N} plays more, and {@code -Dlog.seed=S} one. Of each confirmed denial it checks that
 *
 * <ul>
 *   <li>some disk holds it, until a restore or a wipe takes the last;
 *   <li>it is in force at a site that has read the log, unless the operator has skipped every node
 *       that held it;
 *   <li>it is in force at every node once all are back, if any disk held it.
 * </ul>
 */
class DenialFaultsTest {
  private static final List<String> SITES = List.of("s1", "s2");

  @Test
  void aConfirmedDenialThatAnyDiskHoldsIsInForce(@TempDir Path folder) throws IOException {
    Keys keys = SimulatedTickets.keysIn(folder);
    Map<String, Integer> counts = new TreeMap<>();
    LogWorld.playSeeds(30, seed -> new Story(LogWorld.founded(seed), keys, counts).play(() -> {}));
    System.out.println(counts);
    if (Long.getLong("log.seed") == null) {
      assertThat(counts)
          .containsKeys(
              "revocation",
              "cancel",
              "drop",
              "unpublishing",
              "delete",
              "skips",
              "denials that came back");
    }
  }

  /** Restores go back behind the gate, and nodes hand denials back across it. */
  @Test
  void soItIsThroughAnUpgradeFromTheLastRelease(@TempDir Path folder) throws IOException {
    Keys keys = SimulatedTickets.keysIn(folder);
    LogWorld.playSeeds(
        15,
        seed -> {
          LogWorld world = LogRestoreFaultsTest.beforeGate(seed);
          Story story = new Story(world, keys, new TreeMap<>());
          story.play(
              () -> {
                if (world.random.nextInt(12) == 0) {
                  story.commits(FormatGate::pass);
                }
              });
        });
  }

  /**
   * @param isHeldBy whether that copy has the entry, or one that repeats it
   * @param holdsAt whether it does its job at a node with that copy
   */
  private record Confirmed(
      String name, Predicate<ControlView> isHeldBy, Predicate<ControlView> holdsAt) {
    @Override
    public String toString() {
      return name;
    }
  }

  private static final class Story {
    private final LogWorld world;
    private final Random random;
    private final SimulatedTickets tickets;
    private final Map<String, Integer> counts;
    private final List<Map<String, SimulatedDisk>> backups = new ArrayList<>();
    private final List<Runnable> deniable = new ArrayList<>();
    private final List<Confirmed> confirmed = new ArrayList<>();
    private final Set<Confirmed> owed = new LinkedHashSet<>();
    private final Set<Confirmed> skipped = new LinkedHashSet<>();
    private int names;

    Story(LogWorld world, Keys keys, Map<String, Integer> counts) {
      this.world = world;
      random = world.random;
      tickets = new SimulatedTickets(world, keys);
      this.counts = counts;
    }

    void play(Runnable afterEachStep) {
      world.mostDelayMs = 1 + random.nextInt(20);
      backups.add(world.backUp(nodes()));
      for (int step = 0; step < 60; step++) {
        act();
        world.run(random.nextInt(1_500));
        check();
        afterEachStep.run();
      }
      bringAllBack();
    }

    private void act() {
      switch (random.nextInt(24)) {
        case 0, 1, 2, 3 -> offer();
        case 4, 5, 6, 7 -> deny();
        case 8 -> world.kill(any(nodes()));
        case 9 -> cut(any(nodes()));
        case 10 -> restart(some(), world::cutPower);
        case 11 -> restart(nodes(), world::cutPower);
        case 12, 13 -> backups.add(world.backUp(nodes()));
        case 14, 15 -> restart(some(), this::restore);
        case 16 -> restart(List.of(any(nodes()), any(nodes())), this::wipe);
        case 17, 18 -> rebuild(null, true);
        case 19 -> rebuild(random.nextBoolean() ? any(nodes()) : null, random.nextBoolean());
        case 20 -> {
          if (world.isUp("o1") && random.nextInt(8) == 0) {
            world.lengthen();
          }
        }
        case 21 -> {
          String id = any(nodes());
          if (!world.isUp(id)) {
            world.start(id);
          }
        }
        default -> bringAllBack();
      }
    }

    /**
     * Sells a ticket, schedules a showing, publishes a show or names a key or a viewer, to deny
     * later.
     */
    private void offer() {
      String name = "n" + ++names;
      switch (random.nextInt(7)) {
        case 0 -> {
          Showing showing = new Showing(name, Digest.ZERO.toString(), 5_000, "o1", 0, true);
          if (commits(log -> Showings.schedule(log, showing, Instant.EPOCH))) {
            deniable.add(() -> cancel(name));
          }
        }
        case 1 -> deniable.add(() -> drop(name));
        case 3 -> deniable.add(() -> ban(name));
        case 2 -> {
          String id = Digest.of(name.getBytes(UTF_8)).toString();
          CatalogueChange.Copy copy =
              new CatalogueChange.Copy(id, name, 60, 1, Instant.EPOCH, id, null);
          if (commits(new CatalogueChange.Sell(copy, false)::proposeTo)) {
            deniable.add(() -> unpublish(id));
          }
        }
        default -> {
          if (world.isUp("o1")) {
            tickets.sell(name).ifPresent(ticket -> deniable.add(() -> revoke(name, ticket)));
          }
        }
      }
    }

    private void deny() {
      if (deniable.isEmpty()) {
        offer();
      }
      if (!deniable.isEmpty()) {
        deniable.remove(random.nextInt(deniable.size())).run();
      }
    }

    private void revoke(String viewer, TicketJudge.Admitted ticket) {
      Predicate<ControlView> ends = copy -> tickets.endsAt(copy, ticket);
      if (commits(new AccessChange.Revocation(List.of(RevocationKey.of(viewer)))::proposeTo)) {
        confirm(new Confirmed("the revocation of " + viewer, ends, ends));
      }
    }

    private void drop(String key) {
      Predicate<ControlView> ends = copy -> copy.part(AccessState.KIND).keys().isDropped(key);
      if (commits(new AccessChange.KeysRetired(List.of(key), true)::proposeTo)) {
        confirm(new Confirmed("the drop of " + key, ends, ends));
      }
    }

    private void ban(String viewer) {
      Ban ban = Ban.of(viewer, Digest.ZERO);
      Predicate<ControlView> ends = copy -> Erasures.in(copy).has(ban);
      if (commits(new ErasureChange.BanViewers(List.of(ban.key()), false)::proposeTo)) {
        confirm(new Confirmed("the delete of " + viewer, ends, ends));
      }
    }

    /** If a restore had lost its publish, a copy that has that needs the operator's word. */
    private void unpublish(String id) {
      Predicate<ControlView> ends = copy -> copy.part(ShowCatalogue.KIND).listing(id).unpublished();
      Predicate<ControlView> asks =
          copy ->
              copy.part(LostChanges.KIND).all().stream()
                  .anyMatch(it -> it.contains("unpublish FILE " + id));
      if (commits(new CatalogueChange.Unpublish(id, List.of())::proposeTo) && reads("o1")) {
        boolean sawPublish =
            !world.log("o1").part(ShowCatalogue.KIND).listing(id).withdrawn().isEmpty();
        confirm(
            new Confirmed("the unpublishing of " + id, ends, sawPublish ? ends : ends.or(asks)));
      }
    }

    private boolean reads(String id) {
      return world.finish(world.log(id).read().handle((_, failure) -> failure == null));
    }

    /** A copy that never had the showing lacks it too, so the entry itself is looked for. */
    private void cancel(String name) {
      if (world.isUp("o1")
          && world.finish(Showings.cancel(world.log("o1"), name))
              instanceof Outcome.Committed(long index, byte[] _)
          && world.finish(world.log("o1").await(index).handle((_, failed) -> failed == null))) {
        Ancestry.EntryName entry = world.log("o1").state.ancestry().nameOf(index);
        confirm(
            new Confirmed(
                "the cancel of " + name,
                copy -> copy.part(AccessState.KIND).ancestry().sharedUpTo(entry) == index,
                copy -> copy.part(Showings.KIND).named(name).isEmpty()));
      }
    }

    private void confirm(Confirmed denial) {
      count("denials", 1);
      count(denial.name.split(" ", -1)[1], 1);
      confirmed.add(denial);
      owed.add(denial);
    }

    private boolean commits(Function<Proposer, CompletableFuture<Outcome>> change) {
      return world.isUp("o1")
          && world.finish(change.apply(world.log("o1"))) instanceof Outcome.Committed;
    }

    private void cut(String id) {
      if (random.nextBoolean()) {
        world.separate(id, nodes());
      } else {
        world.cut(id, any(nodes()));
      }
    }

    /** They start in any order, and half the time one node is down meanwhile. */
    private void restart(List<String> ids, Consumer<List<String>> harm) {
      harm.accept(ids);
      if (nodes().stream().allMatch(id -> world.stateOnDisk(id).index() == 0)) {
        // With every copy gone they found another cluster, which refuses this one's backups.
        confirmed.clear();
        backups.clear();
        backups.add(world.backUp(nodes()));
      }
      List<String> order = new ArrayList<>(ids);
      Collections.shuffle(order, random);
      if (random.nextBoolean()) {
        String down = any(nodes());
        world.kill(down);
        order.removeIf(down::equals);
      }
      for (String id : order) {
        world.start(id);
        world.run(random.nextInt(3) * 500L);
      }
      world.run(2_000);
      if (random.nextBoolean()) {
        rebuild(null, true);
      }
    }

    /** As a rule all from one backup, and now and then each from its own. */
    private void restore(List<String> ids) {
      count("restores", 1);
      Map<String, SimulatedDisk> usual = any(backups);
      boolean mixed = random.nextInt(4) == 0;
      for (String id : ids) {
        world.restore(Map.of(id, (mixed ? any(backups) : usual).get(id)));
      }
      owed.retainAll(heldBy(nodes()));
      if (random.nextBoolean()) {
        nodes().stream().filter(id -> !ids.contains(id)).forEach(world::kill);
      }
    }

    private void wipe(List<String> ids) {
      ids.forEach(id -> world.restore(Map.of(id, new SimulatedDisk())));
      owed.retainAll(heldBy(nodes()));
    }

    private void rebuild(String from, boolean skipSilent) {
      List<String> members = world.members.stream().filter(world::isUp).toList();
      List<String> heard =
          nodes().stream()
              .filter(id -> !members.isEmpty() && world.areInTouch(members.getFirst(), id))
              .toList();
      // With no copy among them, the command founds another cluster.
      if (heard.stream().allMatch(id -> world.stateOnDisk(id).index() == 0)) {
        return;
      }
      List<Confirmed> known = heldBy(heard);
      CompletableFuture<String> done = world.beginRebuild(new LogCall.Rebuild(from, skipSilent));
      world.runUntil(90_000, done::isDone);
      if (skipSilent && heard.size() < nodes().size()) {
        count("skips", done.isCompletedExceptionally() ? 0 : 1);
        owed.stream().filter(denial -> !known.contains(denial)).forEach(skipped::add);
      }
    }

    /** The operator does nothing but what a node's status says. */
    private void bringAllBack() {
      List<Confirmed> held = heldBy(nodes());
      List<Confirmed> outOfForce =
          held.stream()
              .filter(
                  denial ->
                      world.isUp("s2")
                          && world.log("s2").caughtUp()
                          && skipped.contains(denial)
                          && !denial.holdsAt.test(world.log("s2")))
              .toList();
      world.heal();
      nodes().stream().filter(id -> !world.isUp(id)).forEach(world::start);
      world.run(3_000);
      for (int waitedMs = 0; waitedMs < 15_000 && !allWork(); waitedMs += 500) {
        world.run(500);
      }
      if (!allWork()) {
        count("commands with every node back", 1);
        assertThat(world.toString()).contains("'lumen control rebuild'");
        world.rebuild(new LogCall.Rebuild(null, false));
        world.runUntil(30_000, this::allWork);
      }
      for (String id : nodes()) {
        world.finish(world.log(id).read());
        assertThat(held).as("at %s", id).allMatch(denial -> denial.holdsAt.test(world.log(id)));
      }
      count("denials that came back", outOfForce.size());
      skipped.clear();
      owed.addAll(held);
    }

    private void check() {
      List<ControlState> disks = nodes().stream().map(world::stateOnDisk).toList();
      assertThat(owed).as("dropped").allMatch(denial -> disks.stream().anyMatch(denial.holdsAt));
      for (String site : SITES) {
        if (world.isUp(site) && world.log(site).health().hearsLeader() && reads(site)) {
          assertThat(owed)
              .as("out of force at %s", site)
              .allMatch(denial -> skipped.contains(denial) || denial.holdsAt.test(world.log(site)));
        }
      }
    }

    private List<Confirmed> heldBy(List<String> ids) {
      List<ControlState> disks = ids.stream().map(world::stateOnDisk).toList();
      return confirmed.stream().filter(denial -> disks.stream().anyMatch(denial.isHeldBy)).toList();
    }

    private boolean allWork() {
      return nodes().stream()
          .map(world::log)
          .allMatch(
              log ->
                  log.caughtUp()
                      && log.health().hearsLeader()
                      && log.state.generation().equals(world.log("r1").state.generation()));
    }

    private void count(String what, int more) {
      if (more > 0) {
        counts.merge(what, more, Integer::sum);
      }
    }

    /** Most of the nodes. */
    private List<String> some() {
      return nodes().stream().filter(_ -> random.nextInt(10) < 8).toList();
    }

    private List<String> nodes() {
      return Stream.concat(world.members.stream(), LogWorld.FOLLOWERS.stream()).toList();
    }

    private <T> T any(List<T> some) {
      return some.get(random.nextInt(some.size()));
    }
  }
}
