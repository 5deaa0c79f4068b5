package com.lumendome.seats;

import com.lumendome.machine.PeerMachine;
import com.lumendome.machine.Peers;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * Sites and registrars in virtual time, each with its own clock. After every step of a site it
 * takes the longest grant that each seat allows, and notes any that overlaps another site's.
 */
final class SeatWorld {
  static final long MS = 1_000;
  static final long TICK_US = 25 * MS;
  static final SeatMap THREE =
      new SeatMap(List.of(List.of("r1", "r2", "r3")), SeatMap.MAX_LEASE_US);

  private record Event(long atUs, long order, Runnable action) {}

  private record Holding(Node site, long untilUs) {}

  private record Claim(String viewer, Seat seat) {}

  final class Node {
    final String name;
    final double rate;
    private final long offsetUs = random.nextLong() >> 8;
    private final List<Claim> claims = new ArrayList<>();
    private final Map<String, Long> grantedUntilUs = new HashMap<>();
    private PeerMachine machine;
    private long pausedUntilUs;

    private Node(String name, double rate) {
      this.name = name;
      this.rate = rate;
    }

    long clockUs() {
      return offsetUs + (long) (nowUs * rate);
    }

    SeatKeeper keeper() {
      return (SeatKeeper) machine;
    }

    Registrar.Status status() {
      return ((Registrar) machine).status(clockUs());
    }

    void fence(String... machines) {
      ((Registrar) machine).fence(Set.of(machines));
    }

    Seat claim(String viewer, long counter, long nonce) {
      Seat seat = keeper().claim(viewer, counter, nonce, clockUs());
      claims.add(new Claim(viewer, seat));
      return seat;
    }

    /** Hands over the viewer's seat, if the site claims it, once its longest grant has ended. */
    void handOver(String viewer) {
      for (Claim claim : claims) {
        if (claim.viewer().equals(viewer)) {
          keeper().handOver(claim.seat(), grantedUntilUs.getOrDefault(viewer, clockUs()));
        }
      }
    }

    boolean mayGrant(Seat seat) {
      return seat.covers(clockUs(), clockUs() + TICK_US);
    }

    void pause(long forUs) {
      pausedUntilUs = Math.max(pausedUntilUs, nowUs + forUs);
    }

    void crash() {
      nodes.remove(name, this);
    }

    private void step(Runnable action) {
      if (nodes.get(name) != this) {
        return;
      }
      if (nowUs < pausedUntilUs) {
        at(pausedUntilUs, () -> step(action));
        return;
      }
      action.run();
      claims.removeIf(claim -> !claim.seat().renewing());
      claims.forEach(this::grant);
    }

    private void tick() {
      machine.tick(clockUs());
      at(nowUs + TICK_US, () -> step(this::tick));
    }

    private void grant(Claim claim) {
      long fromUs = clockUs();
      if (!claim.seat().covers(fromUs, fromUs)) {
        return;
      }
      long lengthUs = 0;
      for (long stepUs = 1 << 22; stepUs > 0; stepUs /= 2) {
        if (lengthUs + stepUs <= longestGrantUs
            && claim.seat().covers(fromUs, fromUs + lengthUs + stepUs)) {
          lengthUs += stepUs;
        }
      }
      grantedUntilUs.merge(claim.viewer(), fromUs + lengthUs, Math::max);
      Holding last = holdings.get(claim.viewer());
      if (last != null && last.site() != this) {
        handovers++;
        if (last.untilUs() > nowUs) {
          overlaps.add(
              "%s at %s and %s, %d us".formatted(claim.viewer(), last.site().name, name, nowUs));
        }
      }
      holdings.put(claim.viewer(), new Holding(this, nowUs + (long) (lengthUs / rate)));
    }
  }

  final Random random;
  final List<String> overlaps = new ArrayList<>();
  long nowUs;
  int handovers;
  int messages;
  LongSupplier delayUs = () -> 10 * MS;
  long longestGrantUs = Long.MAX_VALUE;
  double loss;
  double repeats;

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(Comparator.comparingLong(Event::atUs).thenComparingLong(Event::order));
  private final Map<String, Node> nodes = new LinkedHashMap<>();
  private final Map<String, Holding> holdings = new HashMap<>();
  private final Set<List<String>> cuts = new HashSet<>();
  private long order;

  SeatWorld(long seed) {
    random = new Random(seed);
  }

  /** Starts a registrar, in place of any of that name. */
  Node registrar(String name, SeatMap map, double clockRate) {
    Node node = new Node(name, clockRate);
    return start(node, new Registrar(map, peersOf(name), node.clockUs()));
  }

  /** Starts a site, in place of any of that name. */
  Node site(String name, SeatMap map, double clockRate) {
    Node node = new Node(name, clockRate);
    return start(node, new SeatKeeper(name, random.nextLong(), map, peersOf(name), node.clockUs()));
  }

  void registrars(SeatMap map) {
    map.groups().forEach(group -> group.forEach(name -> registrar(name, map, 1)));
  }

  Node node(String name) {
    return nodes.get(name);
  }

  /** Loses what {@code from} sends to {@code to}. */
  void cut(String from, String to) {
    cuts.add(List.of(from, to));
  }

  void heal() {
    cuts.clear();
  }

  void run(long forUs) {
    long endUs = nowUs + forUs;
    while (!events.isEmpty() && events.peek().atUs() <= endUs) {
      Event event = events.remove();
      nowUs = event.atUs();
      event.action().run();
    }
    nowUs = endUs;
  }

  /** How long until the site may grant, or ten seconds. */
  long runUntilGrant(Node site, Seat seat) {
    return runWhile(site, seat, false, 10_000 * MS);
  }

  /** Whether the site may grant throughout. */
  boolean runGranting(Node site, Seat seat, long forUs) {
    return runWhile(site, seat, true, forUs) == forUs;
  }

  private long runWhile(Node site, Seat seat, boolean granting, long limitUs) {
    long startUs = nowUs;
    while (site.mayGrant(seat) == granting && nowUs - startUs < limitUs) {
      run(MS);
    }
    return nowUs - startUs;
  }

  private Node start(Node node, PeerMachine machine) {
    node.machine = machine;
    nodes.put(node.name, node);
    at(nowUs + random.nextLong(TICK_US), () -> node.step(node::tick));
    return node;
  }

  private Peers peersOf(String from) {
    return (to, message) -> {
      messages++;
      if (cuts.contains(List.of(from, to)) || random.nextDouble() < loss) {
        return;
      }
      do {
        at(nowUs + delayUs.getAsLong(), () -> deliver(from, to, message));
      } while (random.nextDouble() < repeats);
    };
  }

  private void deliver(String from, String to, byte[] message) {
    Node node = nodes.get(to);
    if (node != null) {
      node.step(() -> node.machine.receive(from, message, node.clockUs()));
    }
  }

  void at(long atUs, Runnable action) {
    events.add(new Event(atUs, order++, action));
  }
}
