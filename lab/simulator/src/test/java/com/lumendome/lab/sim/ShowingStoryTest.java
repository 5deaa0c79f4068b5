package com.lumendome.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.lab.policy.LumenPolicy;
import com.lumendome.lab.scenario.Scenario;
import com.lumendome.lab.scenario.ScenarioReader;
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
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Routed players at a showing, on real sites whose clocks all differ, over lossy Wi-Fi. */
class ShowingStoryTest {
  private static final long START_US = 8_000_000;
  private static final int SECONDS = 30;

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

  @Test
  void earlyAndLateViewersPlayWithinATenthOfASecondOfEachOtherThroughACrash(@TempDir Path folder)
      throws IOException {
    Scenario scenario =
        ScenarioReader.read(Files.writeString(folder.resolve("showing.yaml"), SCENARIO));
    World world =
        new World(scenario, new SimulationSettings(new LumenPolicy(), 1, 1), new Assets(), null);
    Lane lane = world.engine().newLane();
    scenario
        .viewers()
        .forEach(row -> lane.at(row.joinUs(), () -> new Guest(world, lane, row).render()));

    world.warmUp();
    world.engine().runUntil(SECONDS * 1_000_000L);

    Collections.sort(errorsUs);
    int tail = errorsUs.size() / 200;
    assertThat(playingAtTheEnd).hasSameSizeAs(scenario.viewers());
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
    }

    void render() {
      player.pose(Pose.FRONT, nowUs());
      Frame frame = player.frame(nowUs());
      if (frame != null) {
        errorsUs.add(frame.positionUs() - (lane.nowUs() - START_US));
        if (lane.nowUs() > (SECONDS - 1) * 1_000_000L) {
          playingAtTheEnd.add(row.id());
        }
      }
      lane.at(lane.nowUs() + 33_333, this::render);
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
              lane.at(atUs, () -> player.receive(made.getFirst(), message, nowUs()));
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
