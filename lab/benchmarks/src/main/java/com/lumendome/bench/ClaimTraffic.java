package com.lumendome.bench;

import com.lumendome.machine.Peers;
import com.lumendome.seats.ClaimExchange;
import com.lumendome.seats.Seat;
import com.lumendome.seats.SeatKeeper;
import com.lumendome.seats.SeatMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Uneven sites on a ring, in virtual time, with nothing but their claims and no registrar. */
@Command(name = "claims", description = "Counts what sites tell each other without registrars.")
final class ClaimTraffic implements Callable<Integer> {
  private static final SeatMap MAP = new SeatMap(List.of(List.of("r")), SeatMap.MAX_LEASE_US);
  private static final long TICK_US = 25_000;
  private static final long ROUND_US = 250_000;

  /** Puts a tenth of the viewers on the largest of 240 sites. */
  private static final double SKEW = 0.818;

  /** Neighbors, and theirs. */
  private static final int NEAR_STEPS = 4;

  @Option(names = "--sites", description = "Sites, which have all started together.")
  int count = 240;

  @Option(names = "--viewers", description = "Viewers in all.")
  int viewers = 200_000;

  @Option(names = "--rivals", description = "Viewers who start a second player at any site.")
  int rivals = 200;

  @Option(names = "--seconds", description = "The length of the outage.")
  int seconds = 10;

  private final List<Node> sites = new ArrayList<>();
  private List<Runnable> underWay = new ArrayList<>();
  private long nowUs;

  /** For running this file against the jar of another version. */
  static void main(String[] args) {
    System.exit(new CommandLine(new ClaimTraffic()).execute(args));
  }

  @Override
  public Integer call() {
    IntStream.range(0, count).forEach(site -> sites.add(new Node(site)));
    // The outage takes in the moment at which every site has had a whole round of turns.
    while (nowUs < count * ROUND_US - 2_000_000) {
      tick(ROUND_US);
    }
    List<Seat> older = seatViewers();
    int pairs = older.size();
    for (int second = 0; second < seconds; second++) {
      for (int ticks = 0; ticks < 1_000_000 / TICK_US; ticks++) {
        tick(TICK_US);
        older.stream().filter(Seat::isOutlasted).forEach(sites.getFirst().keeper::drop);
        older.removeIf(Seat::isOutlasted);
      }
      sites.forEach(Node::endSecond);
    }
    System.out.printf(
        "A site's busiest second: %.1f MB sent, %.1f MB and %d messages received. %d of %d older players ended%n",
        sites.stream().mapToLong(it -> it.sentBytes.most).max().orElseThrow() / 1e6,
        sites.stream().mapToLong(it -> it.receivedBytes.most).max().orElseThrow() / 1e6,
        sites.stream().mapToLong(it -> it.messages.most).max().orElseThrow(),
        pairs - older.size(),
        pairs);
    return 0;
  }

  /** Returns the seats that have a newer rival at another site. */
  private List<Seat> seatViewers() {
    SplittableRandom random = new SplittableRandom(1);
    double weights = IntStream.rangeClosed(1, count).mapToDouble(n -> Math.pow(n, -SKEW)).sum();
    List<Node> bySize = new ArrayList<>(sites);
    Collections.shuffle(bySize, random);
    List<Seat> older = new ArrayList<>();
    for (int rank = 0; rank < count; rank++) {
      Node site = bySize.get(rank);
      for (int i = 0; i < viewers * Math.pow(rank + 1, -SKEW) / weights; i++) {
        Seat seat = site.keeper.claim(rank + "-" + i, 1, 0, nowUs);
        if (random.nextInt(viewers) < rivals) {
          Node other = bySize.get((rank + random.nextInt(1, count)) % count);
          other.keeper.claim(rank + "-" + i, 2, 0, nowUs);
          older.add(seat);
        }
      }
    }
    return older;
  }

  /** A message takes one tick. */
  private void tick(long lengthUs) {
    List<Runnable> arriving = underWay;
    underWay = new ArrayList<>();
    arriving.forEach(Runnable::run);
    for (Node site : sites) {
      site.keeper.tick(nowUs);
      site.exchange.tick(nowUs);
    }
    nowUs += lengthUs;
  }

  private static final class PerSecond {
    long now;
    long most;
  }

  private final class Node implements Peers {
    final String id;
    final SeatKeeper keeper;
    final ClaimExchange exchange;
    final PerSecond sentBytes = new PerSecond();
    final PerSecond receivedBytes = new PerSecond();
    final PerSecond messages = new PerSecond();

    Node(int number) {
      id = String.valueOf(number);
      List<String> others =
          IntStream.range(1, count).mapToObj(i -> String.valueOf((number + i) % count)).toList();
      List<String> nearby =
          IntStream.range(0, others.size())
              .filter(i -> i < NEAR_STEPS || i >= others.size() - NEAR_STEPS)
              .mapToObj(others::get)
              .toList();
      keeper = new SeatKeeper(id, 1, MAP, (_, _) -> {}, 0);
      exchange = new ClaimExchange(keeper, this, () -> nearby, () -> others);
    }

    @Override
    public void send(String node, byte[] message) {
      Node to = sites.get(Integer.parseInt(node));
      sentBytes.now += message.length;
      to.receivedBytes.now += message.length;
      to.messages.now++;
      underWay.add(() -> to.exchange.receive(id, message, nowUs));
    }

    void endSecond() {
      for (PerSecond rate : List.of(sentBytes, receivedBytes, messages)) {
        rate.most = Math.max(rate.most, rate.now);
        rate.now = 0;
      }
    }
  }
}
