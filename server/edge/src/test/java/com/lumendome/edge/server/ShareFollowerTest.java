package com.lumendome.edge.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.lumendome.config.ClusterFile;
import com.lumendome.config.MapEdition;
import com.lumendome.config.SiteMachines;
import com.lumendome.control.ControlLog;
import com.lumendome.control.Format;
import com.lumendome.control.FormatGate;
import com.lumendome.control.replica.LogWorld;
import com.lumendome.control.replica.SimulatedDisk;
import com.lumendome.edge.site.link.MachineShare;
import com.lumendome.keys.LocalCluster;
import com.lumendome.state.MemoryLog;
import com.lumendome.state.map.MapState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Rates are in MB a second, so a link of 800 Mbps has 100. */
class ShareFollowerTest {
  @TempDir Path folder;
  private String head = "";

  /** A machine, and its own copy of the log. */
  private static final class Machine {
    final ControlLog log;
    final AtomicReference<MachineShare> share = new AtomicReference<>(MachineShare.NONE);

    Machine(String id, ClusterFile file, ControlLog log) {
      this.log = log;
      new ShareFollower(id, log, () -> running(id, file), share::set).start();
    }

    private ClusterFile running(String id, ClusterFile file) {
      MapEdition map = MapState.in(log).forNode(id);
      return map.version() == 0 ? file : file.withMap(map, file.settings().data());
    }

    double rate() {
      return share.get().rate() / 1e6;
    }
  }

  @BeforeEach
  void create() throws IOException {
    LocalCluster.create(folder.resolve("cluster.yaml"), 1);
    String text = Files.readString(folder.resolve("cluster.yaml"));
    head = text.substring(0, text.indexOf("\nsites:"));
  }

  @Test
  void sharesFallAtAnEditAndRiseOnlyOnceItIsConfirmed() throws IOException {
    MemoryLog log = founded(site(2, 800, 101));
    Machine old = new Machine("m1", site(2, 800, 101), log);
    assertThat(old.share).hasValue(new MachineShare(50e6, 51, 2));

    edit(2, site(3, 2_400, 90)).accept(log);
    Machine added = new Machine("m3", site(3, 2_400, 90), log);
    assertThat(old.share).hasValue(new MachineShare(50e6, 30, 3));
    assertThat(added.rate()).isZero();

    MapState.confirm(log, 2).join().orThrow();
    assertThat(List.of(old.share.get(), added.share.get()))
        .containsOnly(new MachineShare(100e6, 30, 3));
  }

  /** Its disk and its file are from when it had the link to itself. */
  @Test
  void aMachineHasNoShareUntilItHasCaughtUp() throws IOException {
    MemoryLog log = founded(site(1, 800, 1_000));
    log.setCaughtUp(false);
    Machine restored = new Machine("m1", site(1, 800, 1_000), log);
    edit(2, site(2, 800, 100)).accept(log);
    assertThat(restored.rate()).isZero();

    MapState.confirm(log, 2).join().orThrow();
    log.setCaughtUp(true);
    assertThat(restored.share).hasValue(new MachineShare(50e6, 50, 2));
  }

  @ParameterizedTest
  @CsvSource({"2, 36", "4, 12"})
  void besideTheLastReleaseItHasOnlyTheFloorThatItsKeeperSetsAside(int machines, double floor)
      throws IOException {
    MemoryLog log = new MemoryLog().beginIn(Format.OF_0_6);
    Machine upgraded = new Machine("m1", site(machines, 800, 100), log);
    await().until(() -> upgraded.rate() > 0);
    assertThat((float) upgraded.rate()).isEqualTo((float) floor);

    FormatGate.pass(log).join().orThrow();
    assertThat(upgraded.rate()).isEqualTo(100.0 / machines);
  }

  @Test
  void aLinkWhoseSharesCouldServeNobodyIsRefused() {
    SiteMachines pair = new SiteMachines("oslo", List.of("m1", "m2"));

    assertThat(MachineShare.of(pair, "m1", 40_000, 2).rate()).isEqualTo(20_000);
    assertThatThrownBy(() -> MachineShare.of(pair, "m1", 39_999, 2))
        .hasMessageContaining("at least 0.32");
  }

  /** As with {@code map apply}, an edit is confirmed only once every copy has it. */
  @Test
  void howeverFarEachCopyLagsTheSharesFitTheLinkAndTheCapacity() throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    ClusterFile confirmed = site(4, 800, 100);
    List<Machine> machines = new ArrayList<>();
    for (int n = 1; n <= 4; n++) {
      machines.add(new Machine("m" + n, confirmed, founded(confirmed)));
    }
    List<Consumer<ControlLog>> entries = new ArrayList<>();
    int[] applied = new int[machines.size()];
    ClusterFile latest = confirmed;
    int version = 1;
    int confirmations = 0;
    for (int step = 0; step < 1_000; step++) {
      int next = random.nextInt(machines.size());
      if (applied[next] < entries.size() && random.nextInt(20) > 0) {
        entries.get(applied[next]++).accept(machines.get(next).log);
      } else if (!latest.equals(confirmed)
          && IntStream.of(applied).allMatch(it -> it == entries.size())) {
        int done = version;
        entries.add(log -> MapState.confirm(log, done).join().orThrow());
        confirmed = latest;
        confirmations++;
      } else if (random.nextInt(4) == 0) {
        latest = site(random.nextInt(1, 5), random.nextInt(80, 8_000), random.nextInt(1, 400));
        entries.add(edit(++version, latest));
      }
      assertFit(machines, confirmed);
    }
    assertThat(confirmations).isGreaterThan(20);
  }

  /** The real log, in virtual time. A machine that is paused or cut off keeps its share. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void alsoThroughCutsPausesCrashesAndOldDisks(long seed) throws IOException {
    LogWorld world = LogWorld.founded(seed);
    ClusterFile file = site(3, 800, 100);
    world.finish(MapState.propose(world.log("r1"), 1, MapEdition.pack(file), List.of())).orThrow();
    world.run(1_000);
    Map<String, Machine> machines = new TreeMap<>();
    world.onStart =
        id -> {
          int number = LogWorld.FOLLOWERS.indexOf(id) + 1;
          if (number > 0) {
            machines.put(id, new Machine("m" + number, file, world.log(id)));
          }
        };
    LogWorld.FOLLOWERS.forEach(world.onStart);
    Map<String, SimulatedDisk> oldDisks = world.backUp(LogWorld.FOLLOWERS);
    ClusterFile confirmed = file;
    ClusterFile latest = file;
    int version = 1;
    for (int step = 0; step < 3_000; step++) {
      if (step % 10 == 0) {
        harmOrMend(world, oldDisks);
      }
      machines.keySet().removeIf(id -> !world.isUp(id));
      if (world.isUp("r1")) {
        ControlLog operator = world.log("r1");
        MapState.Editions maps = MapState.in(operator);
        int wanted = version;
        if (maps.general().version() == version) {
          version++;
          Random random = world.random;
          latest = site(random.nextInt(1, 4), random.nextInt(80, 8_000), random.nextInt(1, 400));
        } else if (maps.latest().version() < version) {
          MapState.propose(operator, version, MapEdition.pack(latest), List.of("m1", "m2", "m3"));
        } else if (machines.values().stream()
            .allMatch(it -> MapState.in(it.log).latest().version() == wanted)) {
          MapState.confirm(operator, version);
          confirmed = latest;
        }
      }
      world.run(100);
      assertFit(machines.values(), confirmed);
    }
    assertThat(version).isGreaterThan(20);
  }

  private static void harmOrMend(LogWorld world, Map<String, SimulatedDisk> oldDisks) {
    Random random = world.random;
    String node = LogWorld.ALL.get(random.nextInt(LogWorld.ALL.size()));
    String machine = LogWorld.FOLLOWERS.get(random.nextInt(LogWorld.FOLLOWERS.size()));
    switch (random.nextInt(8)) {
      case 0 -> world.separate(node, LogWorld.ALL);
      case 1 -> world.separate(machine, LogWorld.MEMBERS);
      case 2 -> world.kill(node);
      case 3 -> world.restartOn(machine, oldDisks.get(machine).backup());
      case 4 -> world.restartOn(machine, new SimulatedDisk());
      case 5 -> Stream.of(node).filter(world::isUp).forEach(id -> world.pause(id, 3_000));
      default -> {
        world.heal();
        LogWorld.ALL.stream().filter(id -> !world.isUp(id)).forEach(world::start);
      }
    }
  }

  private static void assertFit(Collection<Machine> machines, ClusterFile confirmed) {
    assertThat(machines.stream().mapToDouble(Machine::rate).sum())
        .isLessThan(confirmed.site("m1").linkMbps() / 8 + 1e-6);
    assertThat(machines.stream().mapToInt(it -> it.share.get().places()).sum())
        .isLessThanOrEqualTo(confirmed.site("m1").viewers());
  }

  private static MemoryLog founded(ClusterFile map) {
    MemoryLog log = new MemoryLog();
    MapState.propose(log, 1, MapEdition.pack(map), List.of()).join().orThrow();
    return log;
  }

  private static Consumer<ControlLog> edit(int version, ClusterFile map) {
    String packed = MapEdition.pack(map);
    return log -> MapState.propose(log, version, packed, List.of("m1", "m3")).join().orThrow();
  }

  private ClusterFile site(int machines, int linkMbps, int capacity) throws IOException {
    String edges =
        IntStream.rangeClosed(1, machines)
            .mapToObj(
                n ->
                    "{id: m%d, address: '127.0.0.1:%d', viewer_address: '127.0.0.1:%d'}"
                        .formatted(n, 2 * n, 2 * n + 1))
            .collect(Collectors.joining(", "));
    String text =
        "%s%nsites: [{id: oslo, link_mbps: %d, capacity: %d, edges: [%s]}]%n"
            .formatted(head, linkMbps, capacity, edges);
    return ClusterFile.read(Files.writeString(folder.resolve("edit.yaml"), text));
  }
}
