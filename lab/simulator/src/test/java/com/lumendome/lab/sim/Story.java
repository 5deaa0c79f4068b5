package com.lumendome.lab.sim;

import com.lumendome.config.SteeringMode;
import com.lumendome.lab.heads.Fireworks;
import com.lumendome.lab.heads.SyntheticHead;
import com.lumendome.lab.heads.Temperament;
import com.lumendome.lab.heads.TraceSource;
import com.lumendome.lab.policy.LumenPolicy;
import com.lumendome.lab.policy.Policy;
import com.lumendome.lab.scenario.Fault;
import com.lumendome.lab.scenario.OriginLink;
import com.lumendome.lab.scenario.Scenario;
import com.lumendome.lab.sim.media.Assets;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Builds a small scenario of two neighboring sites, A and B, and reads its record back. */
public final class Story {
  private static final Assets ASSETS = new Assets();
  private static final int SHOW_SECONDS = 120;

  private final long durationUs;
  private final List<Scenario.Viewer> viewers = new ArrayList<>();
  private final List<Fault> faults = new ArrayList<>();
  private final List<ViewerAction> antics = new ArrayList<>();
  private Policy policy = new LumenPolicy();
  private SimulatedConditions weather = SimulatedConditions.CALM;
  private SteeringMode steering = SteeringMode.PRICE;
  private Scenario.Cache cache = Scenario.Cache.DEFAULT;
  private List<String> row = List.of("A", "B");
  private long seed = 1;
  private long roundTripUs = 20_000;
  private long startUs;
  private long watchUs;
  private int capacity;
  private int history;
  private Optional<Integer> ticketUs = Optional.empty();
  private int threads = 1;

  public Story(double seconds) {
    durationUs = us(seconds);
    watchUs = durationUs;
  }

  public static long us(double seconds) {
    return Math.round(seconds * 1e6);
  }

  /** Adds viewers named after their site: a0, a1 and so on. */
  public Story viewers(int count, String site) {
    IntStream.range(0, count).forEach(i -> viewer(site.equals("A") ? "a" + i : "b" + i, site, 0));
    return this;
  }

  public Story viewer(String id, String site, double joinS) {
    return viewer(id, site, joinS, 50);
  }

  public Story viewer(String id, String site, double joinS, double linkMbps) {
    viewers.add(
        new Scenario.Viewer(
            id,
            site,
            "show",
            us(joinS),
            startUs,
            watchUs,
            linkMbps,
            roundTripUs,
            head(viewers.size())));
    return this;
  }

  /** Sites then hold only the base layer that they have read ahead into memory. */
  public Story withoutDisks() {
    cache = new Scenario.Cache(Optional.empty(), Optional.of(0), false);
    return this;
  }

  public Story then(Fault fault) {
    faults.add(fault);
    return this;
  }

  public Story then(ViewerAction antic) {
    antics.add(antic);
    return this;
  }

  /** For the viewers that are added after this. */
  public Story roundTrip(double seconds) {
    roundTripUs = us(seconds);
    return this;
  }

  /** The media position at which the viewers that are added after this start. */
  public Story startingAt(double seconds) {
    startUs = us(seconds);
    return this;
  }

  /** The viewers that are added after this leave so long after they join. */
  public Story staying(double seconds) {
    watchUs = us(seconds);
    return this;
  }

  public Story admitting(int viewersEach) {
    capacity = viewersEach;
    return this;
  }

  public Story history(int earlierViewers) {
    history = earlierViewers;
    return this;
  }

  public Story policy(Policy other) {
    policy = other;
    return this;
  }

  public Story weather(SimulatedConditions other) {
    weather = other;
    return this;
  }

  /** For a story that needs its viewers to stay where it puts them. */
  public Story unsteered() {
    steering = SteeringMode.OFF;
    return this;
  }

  /** In place of A and B: sites in a row, each with those beside it as its neighbors. */
  public Story inARow(String... ids) {
    row = List.of(ids);
    return this;
  }

  public Story seed(long other) {
    seed = other;
    return this;
  }

  public Story sellingIn(int us) {
    ticketUs = Optional.of(us);
    return this;
  }

  public Story threads(int count) {
    threads = count;
    return this;
  }

  /** Unless told otherwise each site admits all of the viewers, with 5 Mbps for each. */
  public Scenario scenario() {
    double linkMbps = 5.0 * (capacity > 0 ? capacity : Math.max(4, viewers.size()));
    List<TraceSource> earlier = IntStream.range(0, history).mapToObj(i -> head(1_000 + i)).toList();
    return new Scenario(
            "story",
            seed,
            durationUs,
            1,
            List.of(new Scenario.Show("show", SHOW_SECONDS, 3, earlier)),
            row.stream().map(id -> new Scenario.Site(id, linkMbps, beside(id))).toList(),
            viewers,
            faults,
            new Scenario.Backend(1, 1, cache, OriginLink.NEAR, false, 0, false, false, ticketUs))
        .steered(steering);
  }

  public Simulation simulation() {
    return new Simulation(
        scenario(), new SimulationSettings(policy, 1, threads, weather, antics), ASSETS);
  }

  /** One line of a player's record. */
  record Line(String word, double atS, List<String> fields) {}

  /** A player's lines that start with a word. */
  static List<Line> lines(Path folder, String player, String word) throws IOException {
    return linesByPlayer(folder, word).getOrDefault(player, List.of());
  }

  static Map<String, List<Line>> linesByPlayer(Path folder, String word) throws IOException {
    Map<String, List<Line>> found = new HashMap<>();
    try (Stream<Path> files = Files.list(folder.resolve("record"))) {
      for (Path file : files.filter(path -> path.toString().endsWith(".viewers")).toList()) {
        String whose = "";
        for (String text : Files.readAllLines(file)) {
          List<String> fields = List.of(text.split(" "));
          whose = fields.getFirst().equals("@") ? fields.get(1) : whose;
          if (fields.getFirst().equals(word)) {
            found
                .computeIfAbsent(whose, _ -> new ArrayList<>())
                .add(
                    new Line(
                        word,
                        Long.parseLong(fields.get(1)) / 1e6,
                        fields.subList(2, fields.size())));
          }
        }
      }
    }
    return found;
  }

  /** The sites that welcomed a player, in order. */
  static List<String> sitesOf(Path folder, String player) throws IOException {
    return lines(folder, player, "welcome").stream().map(line -> line.fields().get(1)).toList();
  }

  private List<String> beside(String site) {
    return row.stream().filter(it -> Math.abs(row.indexOf(it) - row.indexOf(site)) == 1).toList();
  }

  private static TraceSource head(int number) {
    return new SyntheticHead(Temperament.CONCERT, Fireworks.SHOWN, 3, number, 0, us(SHOW_SECONDS));
  }
}
