package com.lumendome.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.lab.sim.engine.Engine;
import com.lumendome.machine.PeerMachine;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ClusterTest {
  private final Engine engine = new Engine(0, Cluster.DELAY_US, 1);
  private final Cluster cluster = new Cluster(SimulatedConditions.CALM);

  /** As when a trace store forwards a whole audience's last chunks. */
  @Test
  void nothingOvertakesABulkMessage() {
    assertThat(orderOfArrival(Cluster.BULK_BYTES)).hasSize(20).isSorted();
  }

  @Test
  void smallerOnesOvertakeEachOther() {
    List<Integer> order = orderOfArrival(Cluster.BULK_BYTES - 1);

    assertThat(order).hasSize(20).isNotEqualTo(order.stream().sorted().toList());
  }

  private List<Integer> orderOfArrival(int messageBytes) {
    List<Integer> arrived = new ArrayList<>();
    Host sender = boot("sender", new ArrayList<>());
    boot("receiver", arrived);
    sender
        .lane()
        .at(
            Story.us(1),
            () -> {
              for (int number = 0; number < 20; number++) {
                byte[] message = new byte[messageBytes];
                message[1] = (byte) number;
                sender.send("receiver", message);
              }
            });
    engine.runUntil(Story.us(2));
    return arrived;
  }

  private Host boot(String name, List<Integer> arrived) {
    PeerMachine machine =
        new PeerMachine() {
          @Override
          public void receive(String from, byte[] message, long nowUs) {
            arrived.add((int) message[1]);
          }

          @Override
          public void tick(long nowUs) {}
        };
    Host host =
        new Host(name, engine.newLane(), cluster, _ -> machine, List.of(), new SplittableRandom(1));
    cluster.add(host);
    host.bootAt(0);
    return host;
  }
}
