package com.lumendome.edge.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.config.ClusterFile;
import com.lumendome.config.MapEdition;
import com.lumendome.control.ControlLog;
import com.lumendome.control.Outcome;
import com.lumendome.control.replica.LogWorld;
import com.lumendome.control.replica.SimulatedDisk;
import com.lumendome.control.wire.LogCall;
import com.lumendome.edge.site.link.MachineShare;
import com.lumendome.seats.Voucher;
import com.lumendome.state.map.Fences;
import com.lumendome.state.map.MapState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A site of one to three machines is edited and restored while one of them is cut off from the log,
 * but not from the later registrars. The shares of those that can get seats always fit the link.
 */
@Tag("logic")
class FenceFaultsTest {
  private static final List<String> LATER = List.of("r4", "r5", "r6");
  private static final List<List<String>> GROUPS = List.of(LogWorld.MEMBERS, LATER);
  private static final double LINK = 100e6;

  @TempDir Path folder;
  private int skipsOfALargerShare;

  @Test
  void theSharesOfMachinesThatCanGetSeatsFitTheLink() {
    LogWorld.playSeeds(20, seed -> new Story(seed).play());

    assertThat(skipsOfALargerShare).isPositive();
  }

  private final class Story {
    private final LogWorld world;
    private final Random random;
    private final Map<String, Machine> machines = new TreeMap<>();
    private final Map<String, Fences.Ids> onDisk = new HashMap<>();
    private final Set<String> cutOffRegistrars = new HashSet<>();
    private final List<Map<String, SimulatedDisk>> backups = new ArrayList<>();
    private final ClusterFile whole = site(LogWorld.FOLLOWERS);

    private final class Machine {
      final ControlLog log;
      MachineShare share = MachineShare.NONE;
      Voucher voucher = Voucher.NOBODY;

      Machine(String id) {
        log = world.log(id);
        new GroupsFollower(id, whole, log, told -> voucher = told).start();
        new ShareFollower(id, log, this::running, told -> share = told).start();
      }

      private ClusterFile running() {
        MapEdition map = MapState.in(log).general();
        return map.version() == 0 ? whole : whole.withMap(map, whole.settings().data());
      }
    }

    Story(long seed) {
      world = LogWorld.founded(seed);
      random = world.random;
      commit(MapState.propose(world.log("r1"), 1, MapEdition.pack(whole), List.of()));
      world.run(500);
      world.onStart =
          id -> {
            if (LogWorld.FOLLOWERS.contains(id)) {
              machines.put(id, new Machine(id));
            }
          };
      LogWorld.FOLLOWERS.forEach(world.onStart);
      GROUPS.forEach(group -> group.forEach(id -> onDisk.put(id, Fences.Ids.NONE)));
    }

    void play() {
      for (int round = 0; round < 6; round++) {
        backups.add(world.backUp(LogWorld.ALL));
        edit(List.of());
        String lost = LogWorld.FOLLOWERS.get(random.nextInt(3));
        world.separate(lost, LogWorld.ALL);
        LATER.stream().filter(_ -> random.nextBoolean()).forEach(cutOffRegistrars::add);
        if (random.nextBoolean()) {
          restoreWithout(lost);
        } else {
          edit(List.of(lost));
        }
        run(8_000);
        cutOffRegistrars.clear();
        run(random.nextInt(8_000));
        world.heal();
        run(15_000);
        assertThat(machines.keySet()).as(world::toString).allMatch(this::canGetSeats);
      }
    }

    /** As {@code map apply} does. It leaves the map unconfirmed if the fence does not close. */
    private void edit(List<String> takenForStopped) {
      List<String> kept = LogWorld.FOLLOWERS.stream().filter(_ -> random.nextBoolean()).toList();
      ControlLog log = world.log("r1");
      world.finish(log.read());
      int version = MapState.in(log).latest().version() + 1;
      String packed = MapEdition.pack(kept.isEmpty() ? whole : site(kept));
      commit(MapState.propose(log, version, packed, LogWorld.FOLLOWERS));
      commit(new Fences.Raise(takenForStopped).proposeTo(log));
      run(5_000);
      if (log.part(Fences.KIND).gapsAround(takenForStopped, GROUPS).isEmpty()) {
        commit(MapState.confirm(log, version));
      }
      run(1_000);
    }

    private void restoreWithout(String lost) {
      Map<String, SimulatedDisk> others =
          new TreeMap<>(backups.get(random.nextInt(backups.size())));
      others.remove(lost);
      world.restore(others);
      others.keySet().forEach(world::start);
      world.run(5_000);
      world.rebuild(new LogCall.Rebuild(null, true));
      world.run(2_000);
      double all = machines.values().stream().mapToDouble(it -> it.share.rate()).sum();
      skipsOfALargerShare += all > LINK + 1 ? 1 : 0;
    }

    private void run(long forMs) {
      for (long leftMs = forMs; leftMs > 0; leftMs -= 250) {
        world.run(250);
        askForFences(List.copyOf(onDisk.keySet()).get(random.nextInt(onDisk.size())));
        askForFences(LATER.get(random.nextInt(3)));
        askForFences(LogWorld.MEMBERS.get(random.nextInt(3)));
        machines.forEach(this::lift);
        assertThat(
                machines.keySet().stream()
                    .filter(this::canGetSeats)
                    .mapToDouble(id -> machines.get(id).share.rate())
                    .sum())
            .as("the shares that can be granted")
            .isLessThan(LINK + 1);
      }
    }

    private void askForFences(String registrar) {
      if (!cutOffRegistrars.contains(registrar)) {
        ControlLog log = world.log("r1");
        Fences.Hold word = new Fences.Hold(registrar, onDisk.get(registrar));
        world.finish(log.read());
        if (log.part(Fences.KIND).lacks(word)) {
          commit(word.proposeTo(log));
        }
        onDisk.put(registrar, log.part(Fences.KIND).ids());
      }
    }

    private void lift(String id, Machine machine) {
      Long fence = machine.log.part(Fences.KIND).ids().byMachine().get(id);
      if (fence != null && machine.log.caughtUp()) {
        var _ = new Fences.Lift(id, fence).proposeTo(machine.log);
      }
    }

    private boolean canGetSeats(String id) {
      return machines.get(id).voucher == Voucher.LOG
          && LATER.stream().filter(it -> !onDisk.get(it).byMachine().containsKey(id)).count() >= 2;
    }

    private void commit(CompletableFuture<Outcome> change) {
      world.finish(change).orThrow();
    }
  }

  private ClusterFile site(List<String> machines) {
    String edges =
        machines.stream()
            .map(
                id ->
                    "{id: %s, address: '127.0.1.%d:1', viewer_address: '127.0.1.%2$d:2'}"
                        .formatted(id, LogWorld.FOLLOWERS.indexOf(id) + 1))
            .collect(Collectors.joining(", "));
    String text =
        """
        security: plain
        origins: [%s]
        registrar_groups: [{members: [%s]}, {members: [%s]}]
        trace_groups: [{members: [%s]}]
        sites: [{id: oslo, link_mbps: 800, capacity: 90, edges: [%s]}]
        """
            .formatted(
                nodes(2, "origin"),
                nodes(3, "r1", "r2", "r3"),
                nodes(4, "r4", "r5", "r6"),
                nodes(5, "t1", "t2", "t3"),
                edges);
    try {
      return ClusterFile.read(Files.writeString(folder.resolve("cluster.yaml"), text));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String nodes(int network, String... ids) {
    return Stream.of(ids)
        .map(
            id ->
                "{id: %s, address: '127.0.%d.%d:1'}"
                    .formatted(id, network, List.of(ids).indexOf(id) + 1))
        .collect(Collectors.joining(", "));
  }
}
