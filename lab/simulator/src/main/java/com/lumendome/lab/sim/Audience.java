package com.lumendome.lab.sim;

import com.lumendome.lab.policy.Clairvoyant;
import com.lumendome.lab.report.Scores;
import com.lumendome.lab.scenario.Fault;
import com.lumendome.lab.scenario.Scenario;
import com.lumendome.lab.sim.media.PhantomShow;
import com.lumendome.lab.sim.network.Carrier;
import com.lumendome.lab.sim.network.CrowdThread;
import com.lumendome.lab.sim.network.FluidCarrier;
import com.lumendome.lab.sim.network.Lane;
import com.lumendome.lab.sim.network.PacketCarrier;
import com.lumendome.lab.sim.network.Pipe;
import com.lumendome.lab.sim.network.ViewerQueue;
import com.lumendome.lab.viewer.SimulatedViewer;
import com.lumendome.lab.viewer.Sockets;
import com.lumendome.lab.viewer.Stage;
import com.lumendome.lab.viewer.ViewerRecordWriter;
import com.lumendome.lab.viewer.ViewerScript;
import com.lumendome.media.Trace;
import com.lumendome.player.Dialer;
import com.lumendome.protocol.Hello;
import com.lumendome.protocol.SiteMessage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The viewers of one lane. Each exists only from when it joins until it has left. */
final class Audience {
  private final World world;
  private final Lane lane;
  private final Stage stage;
  private final CrowdThread thread;
  private final boolean sitesDropPackets;

  Audience(World world, Lane lane, @Nullable ViewerRecordWriter record) {
    this.world = world;
    this.lane = lane;
    thread = new CrowdThread(lane, world.noiseAt(Fault.NoisyHost.CROWD));
    sitesDropPackets =
        world.scenario().sites().stream()
            .anyMatch(
                site -> site.queueUs() != Scenario.Site.USUAL_QUEUE_US || site.networkShare() < 1);
    stage =
        new Stage(
            world.scenario(),
            new Scores(),
            record,
            World::addressOf,
            World::siteAt,
            world.delayUs());
  }

  /** Takes a name for the player that is unique in the run. */
  void invite(Scenario.Viewer viewer, String player, Cheat cheat) {
    invite(viewer, player, cheat, _ -> {});
  }

  void invite(
      Scenario.Viewer viewer, String player, Cheat cheat, Consumer<SimulatedViewer> prepare) {
    lane.at(
        world.sales().readyUs(viewer),
        () -> {
          Guest guest = new Guest(viewer, player, cheat);
          prepare.accept(guest.viewer);
          guest.wake();
        });
  }

  /** Ends the record, and hands over the scores. */
  Scores finish() {
    if (stage.record() != null) {
      stage.record().close();
    }
    return stage.scores();
  }

  private final class Guest implements Sockets {
    private final @Nullable ViewerQueue queue;
    private final Pipe.Caller caller;
    private final SimulatedViewer viewer;
    private final Cheat cheat;
    private final Scenario.Viewer row;
    private final String player;
    private final Map<String, SplittableRandom> linkSeedsBySite = new HashMap<>();
    private long alarmUs = SimulatedViewer.NEVER;

    Guest(Scenario.Viewer row, String player, Cheat cheat) {
      this.cheat = cheat;
      this.row = row;
      this.player = player;
      SimulationSettings settings = world.settings();
      PhantomShow show = world.show(row.show());
      Trace trace = world.assets().trace(row.trace());
      queue =
          row.conditions().batchUs() == 0
              ? null
              : new ViewerQueue(world.scenario().accessLink(row), lane, world.delayUs());
      List<ViewerAction> deafness = antics(row, ViewerAction.Kind.STOPS_READING);
      caller =
          new Pipe.Caller(
              row.id(),
              row.site(),
              show.id(),
              world.scenario().showingAtUs(row).orElse(0L),
              lane,
              deafness,
              () -> thread.run(this::setAlarm));
      var predictor =
          settings.policy() instanceof Clairvoyant oracle
              ? oracle.predictor(trace)
              : settings.policy().predictor();
      ViewerScript role =
          new ViewerScript(row, player, row.id(), show.id(), show::index, trace, predictor);
      viewer = new SimulatedViewer(stage, role, this);
      for (ViewerAction pause : antics(row, ViewerAction.Kind.PAUSES)) {
        lane.at(pause.atUs(), () -> setPaused(true));
        lane.at(pause.untilUs(), () -> setPaused(false));
      }
    }

    @Override
    public Dialer.Connection dial(String address, String ticket, Hello hello, Receiver receiver) {
      String site = World.siteAt(address);
      Dialer.Connection line =
          new Pipe(
                  caller,
                  onThread(receiver),
                  world.edge(site),
                  world.host(site),
                  world.delayUs(),
                  delivery -> carrier(site, delivery))
              .dial(hello);
      return new CheatingLine(line, cheat, () -> lane.at(lane.nowUs(), () -> hangUp(receiver)));
    }

    private Receiver onThread(Receiver receiver) {
      return new Receiver() {
        @Override
        public void received(SiteMessage message, long atUs) {
          thread.run(() -> receiver.received(message, readUs(atUs)));
        }

        @Override
        public void closed(long atUs) {
          thread.run(() -> receiver.closed(readUs(atUs)));
        }
      };
    }

    private long readUs(long arrivedUs) {
      return thread.waitedUs() == 0 ? arrivedUs : Math.max(arrivedUs, lane.nowUs());
    }

    @Override
    public long unreadUs() {
      return thread.waitedUs();
    }

    @Override
    public boolean includeOwnLink() {
      return world.settings().packets() || !row.conditions().clean() || sitesDropPackets;
    }

    private Carrier carrier(String site, Carrier.Delivery delivery) {
      Scenario scenario = world.scenario();
      if (!includeOwnLink()) {
        return new FluidCarrier(
            world.edge(site),
            world.host(site),
            scenario.scaledMbps(row),
            world.delayUs(),
            delivery);
      }
      long oneWayUs = Math.max(world.delayUs(), scenario.roundTripUs(row, site) / 2);
      SplittableRandom linkSeeds =
          linkSeedsBySite.computeIfAbsent(site, _ -> world.chanceOf(player + " to " + site));
      return new PacketCarrier(
          world.edge(site),
          world.host(site),
          () -> scenario.accessLink(row).copy(linkSeeds.nextLong()),
          queue == null ? null : queue.seenFrom(world.host(site).lane(), linkSeeds.nextLong()),
          oneWayUs,
          delivery);
    }

    private void hangUp(Receiver receiver) {
      receiver.closed(lane.nowUs());
      setAlarm();
    }

    void wake() {
      thread.run(
          () -> {
            viewer.advance(lane.nowUs());
            setAlarm();
          });
    }

    private void setPaused(boolean paused) {
      viewer.setPaused(paused, lane.nowUs());
      wake();
    }

    private void setAlarm() {
      long wakeUs = viewer.wakeAtUs();
      if (wakeUs < alarmUs) {
        alarmUs = wakeUs;
        lane.at(wakeUs, () -> ring(wakeUs));
      }
    }

    private void ring(long setForUs) {
      if (setForUs == alarmUs) {
        alarmUs = SimulatedViewer.NEVER;
        wake();
      }
    }

    private List<ViewerAction> antics(Scenario.Viewer row, ViewerAction.Kind kind) {
      return world.settings().antics().stream()
          .filter(antic -> antic.kind() == kind && antic.viewer().equals(row.id()))
          .toList();
    }
  }
}
