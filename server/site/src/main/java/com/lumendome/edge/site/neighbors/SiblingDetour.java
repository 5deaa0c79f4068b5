package com.lumendome.edge.site.neighbors;

import com.lumendome.machine.Peers;
import com.lumendome.seats.Forwarded;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Carries reports and loads through the first registrars, between machines of a site that cannot
 * reach each other. Without it each would take the other for dead, and give away the places of the
 * viewers that the other has taken over. A machine that misses a sibling <em>calls</em> it that
 * way, with an empty message, so a dead one costs next to nothing. See journal/fixed-shares.md.
 */
public final class SiblingDetour implements Peers {
  private static final byte[] CALL = {};
  private static final long LONG_AGO = Long.MIN_VALUE / 2;

  private static final class Sibling {
    long heardDirectlyAtUs = LONG_AGO;

    /** By the registrar that brought the call. */
    final Map<String, Long> calledAtUs = new TreeMap<>();
  }

  private final Peers peers;
  private final List<String> registrars;
  private final Map<String, Sibling> siblings = new TreeMap<>();
  private long awakeUs;

  public SiblingDetour(Peers peers, List<String> registrars) {
    this.peers = peers;
    this.registrars = registrars;
  }

  public void change(List<String> latest) {
    siblings.keySet().retainAll(latest);
    latest.forEach(id -> siblings.computeIfAbsent(id, _ -> new Sibling()));
  }

  /** Call it before each report. */
  public void callTheMissing(NeighborWatch watch) {
    awakeUs = watch.awakeUs();
    for (String id : missing()) {
      registrars.forEach(via -> peers.send(via, new Forwarded(id, CALL).encode()));
    }
  }

  /** The siblings that this machine does not hear directly. */
  public List<String> missing() {
    return siblings.entrySet().stream()
        .filter(it -> awakeUs - it.getValue().heardDirectlyAtUs > NeighborWatch.LOST_US)
        .map(Map.Entry::getKey)
        .toList();
  }

  public void heardDirectly(String machine) {
    Sibling sibling = siblings.get(machine);
    if (sibling != null) {
      sibling.heardDirectlyAtUs = awakeUs;
    }
  }

  /** Takes what a registrar has passed on, and returns whether it has a sibling's word to read. */
  public boolean receive(String registrar, Forwarded passed) {
    Sibling sender = siblings.get(passed.machine);
    if (sender != null && passed.message.length == 0) {
      sender.calledAtUs.put(registrar, awakeUs);
    }
    return sender != null && passed.message.length > 0;
  }

  @Override
  public void send(String node, byte[] message) {
    peers.send(node, message);
    Sibling sibling = siblings.get(node);
    if (sibling != null) {
      sibling.calledAtUs.values().removeIf(atUs -> awakeUs - atUs > NeighborWatch.LOST_US);
      sibling
          .calledAtUs
          .keySet()
          .forEach(via -> peers.send(via, new Forwarded(node, message).encode()));
    }
  }
}
