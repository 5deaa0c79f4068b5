package com.lumendome.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.lumendome.lab.policy.LumenPolicy;
import com.lumendome.lab.scenario.Scenario;
import com.lumendome.lab.scenario.ScenarioReader;
import com.lumendome.lab.sim.engine.NodeClock;
import com.lumendome.lab.sim.media.Assets;
import com.lumendome.lab.sim.network.Lane;
import com.lumendome.lab.sim.network.PacketCarrier;
import com.lumendome.lab.sim.network.Pipe;
import com.lumendome.lab.viewer.Sockets;
import com.lumendome.media.Grid;
import com.lumendome.media.Pose;
import com.lumendome.player.Dialer;
import com.lumendome.player.Frame;
import com.lumendome.player.Player;
import com.lumendome.player.PlayerConfig;
import com.lumendome.player.PlayerListener;
import com.lumendome.player.Randomness;
import com.lumendome.player.decode.DecoderLimits;
import com.lumendome.player.predict.CalibratedPredictor;
import com.lumendome.protocol.Ability;
import com.lumendome.protocol.Hello;
import com.lumendome.protocol.SiteMessage;
import com.lumendome.protocol.SiteMessage.ShowingStart;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Routed players at a showing, on real sites whose clocks all differ, over lossy Wi-Fi. */
class ShowingStoryTest {
  private static final long START_US = 8_000_000;
  private static final long FRAME_US = 33_333;

  private static final String SCENARIO =
      """
      name: showing
      seed: 4210
      duration_s: 30
      routed: true
      generate:
        viewers: 60
        sites: 4
        site_link_mbps: [200]
        show_seconds: 60
        history: 0
        join_over_s: 16
        rtt_ms: [10, 200]
        loss_pct: [0, 1]
        wifi: true
      faults:
        - {at_s: 18, do: crash, target: s1}
      """;

  private final List<Long> errorsUs = new ArrayList<>();
  private final Set<String> playingAtTheEnd = new HashSet<>();

  private final Set<String> wentBack = new HashSet<>();
  private final List<Guest> guests = new ArrayList<>();

  /** From each moment on, how far the showing's clock is fast. */
  private final NavigableMap<Long, Long> clockErrorsUs = new TreeMap<>(Map.of(Long.MIN_VALUE, 0L));

  private long judgedFromUs;
  private int seconds = 30;
  @TempDir Path folder;

  @Test
  void earlyAndLateViewersPlayWithinATenthOfASecondOfEachOtherThroughACrash() throws IOException {
    play(SCENARIO);

    assertAllPlayInOrderAndInStep();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void nobodyGoesBackWhileTheClockStepsAndSitesRestartAndAllAreInStepAfterwards(int seed)
      throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    long[] sizesUs = {200_000, 900_000, 4_000_000, 8_000_000, 3_600_000_000L};
    for (long atUs = 2_000_000; atUs < 28_000_000; atUs += random.nextLong(300_000, 6_000_000)) {
      clockErrorsUs.put(
          atUs, sizesUs[random.nextInt(sizesUs.length)] * (random.nextBoolean() ? 1 : -1));
    }
    clockErrorsUs.put(28_000_000L, 0L);
    judgedFromUs = 44_000_000;
    seconds = 48;
    play(
        SCENARIO
                .replace("4210", "" + seed)
                .replace("viewers: 60", "viewers: 16")
                .replace("duration_s: 30", "duration_s: 48")
            + "  - {at_s: %d, do: restart, target: s1}\n".formatted(random.nextInt(20, 28))
            + "  - {at_s: %d, do: restart, target: s2}\n".formatted(random.nextInt(4, 16)));

    assertAllPlayInOrderAndInStep();
    for (Guest guest : guests) {
      assertThat(guest.player.stats().stalledUs() - guest.stalledAtFirstFrameUs)
          .as("the stalls of %s", guest.row.id())
          .isCloseTo(guest.darkFrames * FRAME_US, within(200_000L));
    }
  }

  private void play(String text) throws IOException {
    Scenario scenario =
        ScenarioReader.read(Files.writeString(folder.resolve("showing.yaml"), text));
    World world =
        new World(scenario, new SimulationSettings(new LumenPolicy(), 1, 1), new Assets(), null);
    Lane lane = world.engine().newLane();
    scenario
        .viewers()
        .forEach(row -> lane.at(row.joinUs(), () -> new Guest(world, lane, row).render()));
    world.warmUp();
    world.engine().runUntil(seconds * 1_000_000L);
    assertThat(guests).hasSameSizeAs(scenario.viewers());
  }

  private void assertAllPlayInOrderAndInStep() {
    Collections.sort(errorsUs);
    int tail = errorsUs.size() / 200;
    assertThat(wentBack).isEmpty();
    assertThat(playingAtTheEnd).hasSameSizeAs(guests);
    assertThat(errorsUs.get(tail)).isGreaterThan(-50_000);
    assertThat(errorsUs.reversed().get(tail)).isLessThan(50_000);
  }

  private final class Guest implements Dialer, PlayerListener {
    private final World world;
    private final Lane lane;
    private final Scenario.Viewer row;
    private final SplittableRandom random;
    private final NodeClock clock;
    private final Player player;
    private long shownUs = -1;
    private long stalledAtFirstFrameUs;
    private int darkFrames;

    Guest(World world, Lane lane, Scenario.Viewer row) {
      this.world = world;
      this.lane = lane;
      this.row = row;
      random = new SplittableRandom(row.id().hashCode());
      clock = NodeClock.random(random, 1e-4);
      PlayerConfig config =
          new PlayerConfig(
              row.id(),
              world.show(row.show()).id(),
              List.of(World.addressOf(row.site())),
              List.of(),
              Grid.TOP_LEVEL,
              false,
              false,
              DecoderLimits.DEFAULT,
              null,
              Set.of(Ability.ROUTE, Ability.SHOWING));
      player =
          new Player(
              config,
              new CalibratedPredictor(),
              this,
              this,
              Randomness.of(random.split()),
              0,
              nowUs() + 1_000_000);
      guests.add(this);
    }

    void render() {
      player.pose(Pose.FRONT, nowUs());
      Frame frame = player.frame(nowUs());
      if (frame != null) {
        if (frame.positionUs() < shownUs) {
          wentBack.add(row.id());
        }
        stalledAtFirstFrameUs = shownUs < 0 ? player.stats().stalledUs() : stalledAtFirstFrameUs;
        shownUs = frame.positionUs();
        if (lane.nowUs() >= judgedFromUs) {
          errorsUs.add(frame.positionUs() - (lane.nowUs() - START_US));
        }
        if (lane.nowUs() > (seconds - 1) * 1_000_000L) {
          playingAtTheEnd.add(row.id());
        }
      } else if (shownUs >= 0) {
        darkFrames++;
      }
      lane.at(lane.nowUs() + FRAME_US, this::render);
    }

    /** Each site hears of a step of the showing's clock with its own lag, of up to a second. */
    private void tellStart(Dialer.Connection from, String address, ShowingStart truth) {
      long lagUs = new SplittableRandom(address.hashCode()).nextLong(1_000_000);
      clockErrorsUs
          .tailMap(clockErrorsUs.floorKey(lane.nowUs() - lagUs))
          .forEach(
              (fromUs, errorUs) -> {
                Runnable tell =
                    () -> player.receive(from, new ShowingStart(truth.siteUs() - errorUs), nowUs());
                if (fromUs + lagUs <= lane.nowUs()) {
                  tell.run();
                } else {
                  lane.at(fromUs + lagUs, tell);
                }
              });
    }

    @Override
    public Dialer.Connection dial(String address, String ticket, Hello hello) {
      SiteProgram edge = world.edge(World.siteAt(address));
      Host host = world.host(World.siteAt(address));
      List<Dialer.Connection> made = new ArrayList<>();
      Sockets.Receiver receiver =
          new Sockets.Receiver() {
            @Override
            public void received(SiteMessage message, long atUs) {
              lane.at(
                  atUs,
                  () -> {
                    if (message instanceof ShowingStart start) {
                      tellStart(made.getFirst(), address, start);
                    } else {
                      player.receive(made.getFirst(), message, nowUs());
                    }
                  });
            }

            @Override
            public void closed(long atUs) {
              lane.at(atUs, () -> player.closed(made.getFirst(), nowUs()));
            }
          };
      Pipe.Caller caller =
          new Pipe.Caller(
              row.id(),
              row.site(),
              world.show(row.show()).id(),
              START_US,
              lane,
              List.of(),
              () -> {});
      made.add(
          new Pipe(
                  caller,
                  receiver,
                  edge,
                  host,
                  world.delayUs(),
                  delivery ->
                      new PacketCarrier(
                          edge,
                          host,
                          () -> world.scenario().accessLink(row).copy(random.nextLong()),
                          null,
                          row.rttUs() / 2,
                          delivery))
              .dial(hello));
      return made.getFirst();
    }

    private long nowUs() {
      return clock.read(lane.nowUs());
    }
  }
}
