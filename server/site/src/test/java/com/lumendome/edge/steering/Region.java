package com.lumendome.edge.steering;

import com.lumendome.config.SteeringMode;
import com.lumendome.media.Digest;
import com.lumendome.media.Grid;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Sites that only steer, in virtual time. A viewer that is asked to move takes 150 ms to do so. */
final class Region {
  static final long SECOND_US = 1_000_000;
  static final double BASE_RATE = 150_000;

  /** For 200 viewers at 5 Mbps. */
  static final double LINK_RATE = 125e6;

  static final Digest SHOW = Digest.of(new byte[] {1});

  private record Event(long atUs, long order, Runnable action) {}

  final class Viewer implements Steerable {
    final String name = "v" + everybody.size();
    final Place home;
    Place at;
    Residence residence = Residence.of(true);
    Digest show = SHOW;
    double baseRate = BASE_RATE;
    double usableRate = Double.POSITIVE_INFINITY;
    boolean follows = true;
    boolean roams = true;
    boolean watchesOn = true;
    boolean unconfirmed;

    /** Its level is this much lower at any site but its home. */
    double lossAway;

    int moves;

    private Viewer(Place home) {
      this.home = home;
      at = home;
    }

    @Override
    public String viewer() {
      return name;
    }

    @Override
    public Digest show() {
      return show;
    }

    @Override
    public Residence residence() {
      return residence;
    }

    @Override
    public boolean isPastCapacity() {
      return unconfirmed;
    }

    @Override
    public boolean roams() {
      return roams;
    }

    @Override
    public double baseRate() {
      return baseRate;
    }

    @Override
    public double usableRate() {
      return usableRate;
    }

    @Override
    public double shownRate() {
      return usableRate;
    }

    @Override
    public int roundTripMs() {
      return 20 + (at.equals(home) ? 0 : at.detourMs);
    }

    /** One level for each doubling of its share. */
    @Override
    public double level(long atUs) {
      double share = Math.min(usableRate, LINK_RATE * at.capacityShare / at.viewers.size());
      double level = Math.log(share / BASE_RATE) / Math.log(2) - (at.equals(home) ? 0 : lossAway);
      return Math.clamp(level, 0, at.mostLevel);
    }

    @Override
    public int maxLevel() {
      return Grid.TOP_LEVEL;
    }

    @Override
    public boolean mayMove(long atUs) {
      return true;
    }

    @Override
    public boolean watchesOn() {
      return watchesOn && usableRate > 0;
    }

    @Override
    public void askToMove(String address) {
      Place to = address.isEmpty() ? home : sites.get(address);
      after(150_000, () -> arrive(to));
    }

    private void arrive(Place to) {
      Residence kept =
          follows && to.reachable && at.viewers.contains(this)
              ? to.steering.arrive(name, nowUs)
              : null;
      if (kept != null) {
        at.viewers.remove(this);
        to.viewers.add(this);
        at = to;
        residence = kept;
        moves++;
      }
    }

    /** As after a fault: the viewer is at home again, on a new connection. */
    void failOverHome() {
      at.viewers.remove(this);
      home.viewers.add(this);
      at = home;
      residence = Residence.of(true);
    }
  }

  final class Place implements SteeringSite {
    final List<Viewer> viewers = new ArrayList<>();
    final Map<String, Double> balances = new HashMap<>();
    final Steering steering;
    final String id;
    List<String> siblings = List.of();
    Obstacle obstacle = Obstacle.NONE;
    double capacityShare = 1;
    boolean lacksSources;
    int detourMs;
    int walks;
    boolean reachable = true;
    boolean hasShows = true;
    boolean answers = true;

    /** What it can deliver, whatever its price says. */
    double mostLevel = Grid.TOP_LEVEL;

    private Place(String id) {
      this.id = id;
      steering = new Steering(this, (to, message) -> send(this, to, message), random.nextLong());
    }

    void configure(SteeringMode how, OptionalInt maxGuests) {
      steering.configure(new SteeringConfig(how, maxGuests, new Reach(entries)));
    }

    SteeringStatus.Dealings with(Place other) {
      return steering.status().partners().stream()
          .filter(partner -> partner.site().equals(other.id))
          .findFirst()
          .orElseThrow();
    }

    List<Viewer> join(int count) {
      List<Viewer> joined = new ArrayList<>();
      while (joined.size() < count) {
        joined.add(new Viewer(this));
        everybody.add(joined.getLast());
      }
      viewers.addAll(joined);
      return joined;
    }

    @Override
    public String id() {
      return id;
    }

    @Override
    public List<Viewer> viewers() {
      walks++;
      return viewers;
    }

    @Override
    public List<String> siblings() {
      return siblings;
    }

    @Override
    public int viewerCount() {
      return viewers.size();
    }

    @Override
    public @Nullable Residence residenceOf(String viewer) {
      Viewer found = everybody.get(Integer.parseInt(viewer.substring(1)));
      return equals(found.at) && viewers.contains(found) ? found.residence : null;
    }

    @Override
    public double linkRate() {
      return LINK_RATE;
    }

    @Override
    public double capacityShare() {
      return capacityShare;
    }

    @Override
    public boolean lacksSources() {
      return lacksSources;
    }

    @Override
    public Obstacle obstacle() {
      return obstacle;
    }

    @Override
    public int guestLimit() {
      return 200;
    }

    @Override
    public int ownRoom() {
      return 200 - (int) viewers.stream().filter(it -> !it.residence.isGuest()).count();
    }

    @Override
    public boolean hasShow(Digest show) {
      return hasShows;
    }

    @Override
    public double balance(String viewer) {
      return balances.getOrDefault(viewer, 0.0);
    }

    @Override
    public void carryBalance(String viewer, double balance) {
      balances.put(viewer, balance);
    }
  }

  final Random random = new Random(1);
  final List<Viewer> everybody = new ArrayList<>();
  double loss;
  double repeats;
  int messages;

  private final SteeringMode mode;
  private final Map<String, Place> sites = new LinkedHashMap<>();
  private final Map<String, Reach.Entry> entries = new HashMap<>();
  private final PriorityQueue<Event> events =
      new PriorityQueue<>(Comparator.comparingLong(Event::atUs).thenComparingLong(Event::order));
  private long order;
  private long nowUs;

  Region(SteeringMode mode) {
    this.mode = mode;
  }

  /** A site's address is its id. */
  Place site(String id, String... neighbors) {
    Place site = new Place(id);
    entries.put(id, new Reach.Entry(id, List.of(neighbors)));
    sites.put(id, site);
    sites.values().forEach(each -> each.configure(mode, OptionalInt.empty()));
    after(random.nextLong(25_000), () -> tick(site));
    return site;
  }

  /** Sites s0, s1 and so on, each with the one before and the one after as its neighbors. */
  List<Place> ring(int count) {
    return IntStream.range(0, count)
        .mapToObj(i -> site("s" + i, "s" + (i + 1) % count, "s" + (i + count - 1) % count))
        .toList();
  }

  int moves() {
    return everybody.stream().mapToInt(viewer -> viewer.moves).sum();
  }

  void run(double seconds) {
    long endUs = nowUs + (long) (seconds * SECOND_US);
    while (events.element().atUs() <= endUs) {
      Event event = events.remove();
      nowUs = event.atUs();
      event.action().run();
    }
    nowUs = endUs;
  }

  private void tick(Place site) {
    site.steering.tick(nowUs);
    after(25_000, () -> tick(site));
  }

  private void send(Place from, String to, byte[] message) {
    messages++;
    Place receiver = Objects.requireNonNull(sites.get(to));
    if (!from.answers) {
      return;
    }
    Runnable delivery = () -> receiver.steering.receive(from.id, message, nowUs);
    if (random.nextDouble() >= loss) {
      after(5_000, delivery);
    }
    if (random.nextDouble() < repeats) {
      after(random.nextLong(2 * SECOND_US), delivery);
    }
  }

  private void after(long delayUs, Runnable action) {
    events.add(new Event(nowUs + delayUs, order++, action));
  }
}
