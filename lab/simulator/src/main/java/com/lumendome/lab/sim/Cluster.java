package com.lumendome.lab.sim;

import com.lumendome.lab.sim.Outages.Way;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.random.RandomGenerator;

/** The simulated nodes, and the network that carries their messages to each other. */
final class Cluster {
  /** One way between any two nodes, at the least. */
  static final long DELAY_US = 5_000;

  /**
   * Real messages share a connection, and change places only when that breaks. Small ones overtake
   * each other here at any time, to try the protocols. That would be a false limit on a stream of
   * messages as large as this, which must then be sent again. See journal/every-trace-saved.md.
   */
  static final int BULK_BYTES = 128 << 10;

  private final Map<String, Host> hosts = new HashMap<>();
  private final SimulatedConditions weather;

  Cluster(SimulatedConditions weather) {
    this.weather = weather;
  }

  SimulatedConditions weather() {
    return weather;
  }

  void add(Host host) {
    hosts.put(host.name(), host);
  }

  Host host(String name) {
    return Objects.requireNonNull(hosts.get(name), name);
  }

  /** On the sender's lane. Messages may overtake each other, and one that meets a cut is lost. */
  void send(Host from, String to, byte[] message, RandomGenerator random) {
    Host target = hosts.get(to);
    long nowUs = from.lane().nowUs();
    if (target == null
        || from.outages().cut(Way.TO_CLUSTER, nowUs)
        || (nowUs >= 0 && random.nextDouble() < weather.loss())) {
      return;
    }
    long drawnUs = nowUs + DELAY_US + random.nextLong(weather.jitterUs() + 1);
    long atUs = Math.max(drawnUs, from.bulkArrivalsUs.getOrDefault(to, Long.MIN_VALUE) + 1);
    if (message.length >= BULK_BYTES) {
      from.bulkArrivalsUs.put(to, atUs);
    }
    deliver(from, target, message, atUs);
    if (random.nextDouble() < weather.stragglers()) {
      deliver(from, target, message, atUs + random.nextLong(SimulatedConditions.STRAGGLER_US));
    }
  }

  private static void deliver(Host from, Host to, byte[] message, long atUs) {
    if (!to.outages().cut(Way.FROM_CLUSTER, atUs)) {
      from.lane().post(to.lane(), atUs, () -> to.receive(from.name(), message));
    }
  }
}
