package com.lumendome.lab.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.config.SteeringMode;
import com.lumendome.edge.steering.Obstacle;
import com.lumendome.edge.steering.Reach;
import com.lumendome.edge.steering.Residence;
import com.lumendome.edge.steering.Steerable;
import com.lumendome.edge.steering.Steering;
import com.lumendome.edge.steering.SteeringConfig;
import com.lumendome.edge.steering.SteeringSite;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** A full site and its host hear a steering message in the middle of their moves, and go on. */
final class SteeringTarget {
  private static final int AUDIENCE = 12;
  private static final int MAX_GUESTS = 5;
  private static final long ROUND_US = 100_000;
  private static final Digest SHOW = Digest.of(new byte[] {1});
  private static final Map<String, Reach.Entry> MAP =
      Map.of("a", new Reach.Entry("a", List.of("b")), "b", new Reach.Entry("b", List.of("a")));

  private final Map<String, Edge> edges = Map.of("a", new Edge("a"), "b", new Edge("b"));
  private final Queue<Runnable> network = new ArrayDeque<>();
  private final List<byte[]> said = new ArrayList<>();
  private long nowUs;

  private SteeringTarget() {
    for (int i = 0; i < AUDIENCE; i++) {
      new Viewer("v" + i, edge("a"), Residence.of(true)).enter();
    }
  }

  static Target target() {
    SteeringTarget pair = new SteeringTarget();
    pair.play(4);
    List<byte[]> seeds = new ArrayList<>(pair.said);
    return new Target("steering-message", seeds, SteeringTarget::hear);
  }

  private static void hear(byte[] input) {
    if (!Steering.isSteering(input)) {
      throw new BadInputException("it is no steering message");
    }
    SteeringTarget pair = new SteeringTarget();
    for (int round = 0; round < 4; round++) {
      pair.tick();
      pair.edge("a").steering.receive("b", input, pair.nowUs);
      pair.edge("b").steering.receive("a", input, pair.nowUs);
      pair.deliver();
    }
    pair.play(50);
    assertThat(pair.edge("b").viewers.size()).isLessThanOrEqualTo(MAX_GUESTS);
    for (Edge edge : pair.edges.values()) {
      assertThat(edge.steering.status().price()).isFinite();
    }
  }

  private void play(int rounds) {
    for (int round = 0; round < rounds; round++) {
      tick();
      deliver();
    }
  }

  private void tick() {
    nowUs += ROUND_US;
    List.of("a", "b").forEach(id -> edge(id).steering.tick(nowUs));
  }

  private void deliver() {
    while (!network.isEmpty()) {
      network.remove().run();
    }
  }

  private Edge edge(String id) {
    return Objects.requireNonNull(edges.get(id));
  }

  private final class Viewer implements Steerable {
    private final String name;
    private final Edge at;
    private final Residence residence;

    Viewer(String name, Edge at, Residence residence) {
      this.name = name;
      this.at = at;
      this.residence = residence;
    }

    void enter() {
      at.viewers.put(name, this);
    }

    @Override
    public String viewer() {
      return name;
    }

    @Override
    public Digest show() {
      return SHOW;
    }

    @Override
    public Residence residence() {
      return residence;
    }

    @Override
    public boolean roams() {
      return true;
    }

    @Override
    public double baseRate() {
      return 1e5;
    }

    @Override
    public double usableRate() {
      return 1e8;
    }

    @Override
    public double shownRate() {
      return usableRate();
    }

    @Override
    public int roundTripMs() {
      return 20;
    }

    @Override
    public double level(long atUs) {
      return 2;
    }

    @Override
    public int maxLevel() {
      return 5;
    }

    @Override
    public boolean mayMove(long atUs) {
      return true;
    }

    @Override
    public boolean watchesOn() {
      return true;
    }

    @Override
    public void askToMove(String address) {
      network.add(() -> moveTo(edge(address.isEmpty() ? "a" : address)));
    }

    private void moveTo(Edge to) {
      Residence kept = to.steering.arrive(name, nowUs);
      if (kept != null && at.viewers.remove(name, this)) {
        new Viewer(name, to, kept).enter();
      }
    }
  }

  private final class Edge implements SteeringSite {
    final Map<String, Viewer> viewers = new LinkedHashMap<>();
    final Steering steering;
    private final String id;

    Edge(String id) {
      this.id = id;
      steering = new Steering(this, this::send, 0);
      steering.configure(
          new SteeringConfig(SteeringMode.PRICE, OptionalInt.of(MAX_GUESTS), new Reach(MAP)));
    }

    /** A message may name any home, and what is sent to no site of the cluster is dropped. */
    private void send(String to, byte[] message) {
      said.add(message);
      if (edges.containsKey(to)) {
        network.add(() -> edge(to).steering.receive(id, message, nowUs));
      }
    }

    @Override
    public String id() {
      return id;
    }

    @Override
    public List<Viewer> viewers() {
      return List.copyOf(viewers.values());
    }

    @Override
    public int viewerCount() {
      return viewers.size();
    }

    @Override
    public @Nullable Residence residenceOf(String viewer) {
      Viewer found = viewers.get(viewer);
      return found == null ? null : found.residence;
    }

    @Override
    public double linkRate() {
      return 5e6;
    }

    @Override
    public double capacityShare() {
      return 1;
    }

    @Override
    public boolean lacksSources() {
      return false;
    }

    @Override
    public Obstacle obstacle() {
      return Obstacle.NONE;
    }

    @Override
    public int guestLimit() {
      return AUDIENCE;
    }

    /** The host has no audience of its own. */
    @Override
    public int ownRoom() {
      return id.equals("a") ? AUDIENCE - viewers.size() : 0;
    }

    @Override
    public boolean hasShow(Digest show) {
      return true;
    }

    @Override
    public double balance(String viewer) {
      return 0;
    }

    @Override
    public void carryBalance(String viewer, double balance) {
      assertThat(balance).isFinite();
    }
  }
}
