package com.lumendome.routing;

import static java.util.Comparator.comparingDouble;

import com.lumendome.config.ClusterFile;
import com.lumendome.config.SitePlace;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/**
 * Ranks each site's refuges. The ranking needs only the cluster file, so every node and command
 * comes to the same one without asking another. Any thread may use it. See journal/refuges.md.
 */
public final class FleetMap {
  /** A link names so many, since each may be down too. A longer link is likelier to be cut. */
  static final int REFUGES_IN_A_LINK = 4;

  /** So far adds about 40 ms to a round trip, and halves a refuge's share of the viewers. */
  private static final double HALF_AS_CLOSE_KM = 3_000;

  /** Steps of this part of a circle leave the points evenly spread, however many are taken. */
  private static final double GOLDEN_STEP = 0.618_033_988_75;

  /**
   * One site.
   *
   * @param capacity how many viewers it normally admits
   * @param realSize sites with tiles of different sizes cannot stand in for each other
   */
  public record Entry(
      String id, List<String> neighbors, SitePlace place, int capacity, boolean realSize) {}

  private final Map<String, Entry> sites = new LinkedHashMap<>();
  private final Map<String, Set<String>> beside = new HashMap<>();
  private final Map<String, String> regions;
  private final Map<String, List<String>> refugesInLinks = new ConcurrentHashMap<>();

  public FleetMap(List<Entry> entries) {
    for (Entry site : entries) {
      sites.put(site.id, site);
      for (String neighbor : site.neighbors) {
        beside.computeIfAbsent(site.id, _ -> new TreeSet<>()).add(neighbor);
        beside.computeIfAbsent(neighbor, _ -> new TreeSet<>()).add(site.id);
      }
    }
    regions = Regions.of(entries, this::beside);
  }

  public static FleetMap of(ClusterFile cluster) {
    return new FleetMap(
        cluster.sites().stream()
            .map(it -> new Entry(it.id(), it.neighbors(), it.place(), it.viewers(), it.realSize()))
            .toList());
  }

  public List<Entry> entries() {
    return List.copyOf(sites.values());
  }

  /** The site that a machine belongs to. One that is not in the map counts as a site of its own. */
  public String siteOf(String machine) {
    Entry entry = sites.get(machine);
    return entry == null ? machine : entry.place.machinesWith(machine).site();
  }

  public String regionOf(String site) {
    return Objects.requireNonNull(regions.get(site), site);
  }

  /**
   * Every site that could take this one's viewers, but for its neighbors; the best first. Other
   * regions take turns, so that no second outage takes many of the first, and its own comes last.
   */
  public List<Refuge> refugesOf(String site) {
    Entry home = Objects.requireNonNull(sites.get(site), site);
    Map<String, List<Entry>> byRegion = new LinkedHashMap<>();
    for (Entry other : sites.values()) {
      if (!other.equals(home)
          && other.realSize == home.realSize
          && !home.neighbors.contains(other.id)) {
        byRegion.computeIfAbsent(regionOf(other.id), _ -> new ArrayList<>()).add(other);
      }
    }
    byRegion.values().forEach(members -> members.sort(comparingDouble(it -> lot(home, it))));
    List<Entry> ownRegion = Objects.requireNonNullElse(byRegion.remove(regionOf(site)), List.of());
    List<List<Entry>> others = spreadOut(List.copyOf(byRegion.values()), draw(site, site));
    others.sort(comparingDouble(members -> km(home, members.getFirst())));
    List<Entry> ranked = new ArrayList<>();
    for (int turn = 0; !others.isEmpty(); turn++) {
      for (List<Entry> members : others) {
        ranked.add(members.get(turn));
      }
      int taken = turn + 1;
      others.removeIf(members -> members.size() == taken);
    }
    ranked.addAll(ownRegion);
    return ranked.stream()
        .map(it -> new Refuge(it.id, closeness(home, it), beside(site).contains(it.id)))
        .toList();
  }

  /** Those with which a viewer can begin while its home's whole region is down. */
  public List<String> refugesInALink(String home) {
    return refugesInLinks.computeIfAbsent(
        home,
        _ ->
            Shortlist.of(
                refugesOf(home).stream().map(Refuge::id).toList(),
                REFUGES_IN_A_LINK,
                this::siteOf,
                _ -> true));
  }

  /** Those to which it sends its viewers. */
  List<String> neighborsOf(String site) {
    Entry entry = sites.get(site);
    return entry == null ? List.of() : entry.neighbors;
  }

  /** Its neighbors, and those whose neighbor it is. */
  Set<String> beside(String site) {
    return beside.getOrDefault(site, Set.of());
  }

  /** Regions that follow each other in the file may lie side by side, and fail together. */
  private static <T> List<T> spreadOut(List<T> regions, double phase) {
    List<Integer> turnsAroundTheCircle =
        IntStream.range(0, regions.size())
            .boxed()
            .sorted(comparingDouble(turn -> (phase + turn * GOLDEN_STEP) % 1))
            .toList();
    List<T> spread = new ArrayList<>(regions);
    for (int i = 0; i < regions.size(); i++) {
      spread.set(turnsAroundTheCircle.get(i), regions.get(i));
    }
    return spread;
  }

  /** Rendezvous hashing: a site draws the lowest lot for a share of homes that fits its size. */
  private static double lot(Entry home, Entry other) {
    return -Math.log(1 - draw(home.id, other.id)) / (other.capacity * closeness(home, other));
  }

  /** From 0 to 1, and the same at every node. */
  public static double draw(String home, String other) {
    return new SplittableRandom((long) home.hashCode() << Integer.SIZE ^ other.hashCode())
        .nextDouble();
  }

  private static double closeness(Entry home, Entry other) {
    return 1 / (1 + km(home, other) / HALF_AS_CLOSE_KM);
  }

  /** 0 unless both locations are known. */
  private static double km(Entry home, Entry other) {
    return home.place
        .location()
        .flatMap(here -> other.place.location().map(here::kmTo))
        .orElse(0.0);
  }
}
