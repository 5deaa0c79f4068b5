package com.lumendome.edge.cache.machine.source;

import com.lumendome.edge.cache.machine.port.CacheTime;
import com.lumendome.edge.cache.machine.port.ExtentName;
import com.lumendome.edge.cache.machine.port.FleetEdge;
import com.lumendome.edge.cache.machine.port.Pieces;
import com.lumendome.edge.cache.machine.port.SegmentKey;
import com.lumendome.edge.cache.machine.port.Wanted;
import com.lumendome.media.Digest;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.ToDoubleBiFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which other sites a fetch goes through. Rendezvous hashing gives each segment an owner in every
 * region and one in the fleet, so it leaves the origins once, and a site that comes or goes moves
 * only its own share. Within a site, the machine whose disk keeps the segment acts for all. See
 * journal/owners.md.
 */
public final class Owners {
  /** A crowd's tiles have owners of their own, or one site would send a whole second to all. */
  static final int CROWD = 8;

  /** Viewers buy tiles for so many segments ahead. */
  private static final int CROWD_SEGMENTS = 4;

  /** Base layers are read further ahead. */
  private static final int CROWD_BASE_SEGMENTS = 32;

  private static final long CROWD_PERIOD_MS = 1_500;

  /** A crowd asks for tiles three seconds ahead, and its last viewers are behind its first. */
  private static final long CROWD_ELSEWHERE_MS = 6_000;

  /** The machines of a site split shows by the disk's extents. */
  private static final int SEGMENTS_A_MACHINE = ExtentName.SEGMENTS;

  /** The shares of a site's machines are told rounded, and may not add up to one. */
  private static final double NEARLY_WHOLE = 0.9;

  private static final int BLOCK_SEGMENTS = 128;
  private static final int KEEPERS = 2;
  private static final int LAST_RESORTS = 3;
  private static final int ANY_SEGMENT = Integer.MIN_VALUE;

  private static final List<OwnerRank> FROM_THE_TOP =
      List.of(OwnerRank.FLEET, OwnerRank.TILE, OwnerRank.REGION);

  /** A site to ask, and as what. */
  public record Hop(Remote site, OwnerRank rank) {}

  /** A site or one of its machines. */
  private sealed interface Candidate {
    String name();

    double mbps();

    boolean isDown();

    /** The lowest wins. */
    default double lot(long key) {
      return -Math.log(1 - Remote.draw(key, name())) / mbps();
    }
  }

  /** {@code remote} is null for this edge. */
  private record OwningEdge(String name, double mbps, @Nullable Remote remote)
      implements Candidate {
    @Override
    public boolean isDown() {
      return remote != null && remote.isDown();
    }
  }

  private record OwningSite(String name, String region, double mbps, List<OwningEdge> machines)
      implements Candidate {
    @Override
    public boolean isDown() {
      return machines.stream().allMatch(OwningEdge::isDown);
    }

    /** Null if it is this edge. */
    @Nullable Remote machineFor(Digest show, int segment, boolean evenIfDown) {
      return winner(machines, key(show, segment / SEGMENTS_A_MACHINE), evenIfDown).remote;
    }
  }

  private record Lottery(OwnerRank rank, long key) {}

  /** Of this period, whoever is down. Each of a crowd's tiles asks for three. */
  private final Map<Lottery, OwningSite> winners = new HashMap<>();

  /** Of this period: the other sites that have a show's whole base layer on disk. */
  private final Map<Digest, Collection<List<OwningSite>>> keepersByRegion = new HashMap<>();

  /** Of this period, by extent. */
  private final Map<Long, List<OwningSite>> tileKeepers = new HashMap<>();

  /** When a crowd last wanted a segment's tiles. */
  private final Map<Long, Long> tilesWantedAtMs = new HashMap<>();

  /** The same for its base layer. */
  private final Map<Long, Long> baseWantedAtMs = new HashMap<>();

  private final CacheTime time;
  private OwningSite own = new OwningSite("", "", 1, List.of(new OwningEdge("", 1, null)));
  private List<OwningSite> fleet = List.of(own);
  private List<OwningSite> region = fleet;
  private ToDoubleBiFunction<String, Digest> shareOnDisk = (_, _) -> 0;

  private volatile double shareOfSite = 1;

  // How many viewers have come to each segment, in this period and the last.
  private Map<Long, Integer> arrivals = new HashMap<>();
  private Map<Long, Integer> earlierArrivals = new HashMap<>();

  Owners(CacheTime time) {
    this.time = time;
    beginPeriod();
  }

  void use(FleetEdge self, List<FleetEdge> others, Function<String, Remote> remotes) {
    Map<String, List<FleetEdge>> bySite =
        Stream.concat(Stream.of(self), others.stream())
            .collect(
                Collectors.groupingBy(FleetEdge::site, LinkedHashMap::new, Collectors.toList()));
    Function<FleetEdge, OwningEdge> machine =
        it ->
            new OwningEdge(it.node(), it.mbps(), it.equals(self) ? null : remotes.apply(it.node()));
    fleet =
        bySite.values().stream()
            .map(
                edges ->
                    new OwningSite(
                        edges.getFirst().site(),
                        edges.getFirst().region(),
                        edges.stream().mapToDouble(FleetEdge::mbps).sum(),
                        edges.stream().map(machine).toList()))
            .toList();
    own = fleet.getFirst();
    shareOfSite = self.mbps() / own.mbps;
    region = fleet.stream().filter(it -> it.region.equals(own.region)).toList();
    forgetLots();
  }

  private void forgetLots() {
    winners.clear();
    keepersByRegion.clear();
    tileKeepers.clear();
  }

  /** Sets how to learn what share of a show's base layer another edge has. */
  public void useSharesOnDisk(ToDoubleBiFunction<String, Digest> shareOnDisk) {
    this.shareOnDisk = shareOnDisk;
  }

  /**
   * Whether this edge owns the segment for its site or its region, whoever is down. In no rank it
   * owns all.
   */
  public boolean owns(Digest show, int segment, OwnerRank as) {
    return as == OwnerRank.NONE
        || (own.machineFor(show, segment, true) == null
            && (as == OwnerRank.SITE || isOwn(winner(region, key(show, segment), true))));
  }

  /** Whether this edge is one of the two that keep a segment's sharp tiles for the fleet. */
  public boolean keepsTiles(Digest show, int segment) {
    return keepingEdges(show, segment).contains(own.machines.getFirst().name);
  }

  /** The names of those two, which are the same at every edge. */
  public List<String> keepingEdges(Digest show, int segment) {
    long key = key(show, segment / SEGMENTS_A_MACHINE);
    return tileKeepers(show, segment).stream()
        .map(site -> winner(site.machines, key, true).name)
        .toList();
  }

  public boolean hasRegions() {
    return region.size() < fleet.size();
  }

  /**
   * Two sites of different regions, whoever is down, with this site's region first. They keep whole
   * extents, since a disk evicts no less.
   */
  private List<OwningSite> tileKeepers(Digest show, int segment) {
    return tileKeepers.computeIfAbsent(
        key(show, segment / ExtentName.SEGMENTS),
        key -> {
          OwningSite first = winner(fleet, key, true);
          List<OwningSite> elsewhere =
              fleet.stream().filter(it -> !it.region.equals(first.region)).toList();
          if (elsewhere.isEmpty()) {
            return List.of();
          }
          OwningSite second = winner(elsewhere, key, true);
          return second.region.equals(own.region) ? List.of(second, first) : List.of(first, second);
        });
  }

  /**
   * The way of a lone viewer's tiles. Its region's owner would only have to fetch them too, so the
   * sites that {@link #keepsTiles keep} them stand in its place.
   */
  public List<Hop> routeByKeepers(Wanted.Tiles tiles) {
    List<Hop> hops = new ArrayList<>(route(tiles));
    if (hasRegions() && !hasCrowd(tiles)) {
      hops.removeIf(hop -> hop.rank != OwnerRank.FLEET);
      for (OwningSite site : tileKeepers(tiles.show(), tiles.segment()).reversed()) {
        if (!isOwn(site)) {
          prepend(hops, site, OwnerRank.REGION, tiles.show(), tiles.segment());
        }
      }
      prepend(hops, own, OwnerRank.SITE, tiles.show(), tiles.segment());
    }
    return hops;
  }

  /**
   * Whether so much of a show may be all that this machine keeps for its site. The lots may give
   * one of several machines well under its due. Any thread may ask.
   */
  public boolean isOwnPartOfSite(double shareOfShow) {
    return shareOfShow > shareOfSite / 2;
  }

  /** Whether it is another machine of this site. */
  public boolean isSibling(Remote remote) {
    return own.machines.stream().anyMatch(machine -> remote.equals(machine.remote));
  }

  /**
   * The order in which to fetch many segments. Within each block, those come first that other sites
   * are likeliest to want from this one, so that every owner is busy.
   */
  public List<Integer> inOwnOrder(Digest show, IntStream segments) {
    return segments
        .boxed()
        .sorted(
            Comparator.<Integer>comparingInt(it -> it / BLOCK_SEGMENTS)
                .thenComparingDouble(it -> fleet.size() < 2 ? it : own.lot(key(show, it))))
        .toList();
  }

  /** About how much of each show that is. */
  public double shareOwned(OwnerRank as) {
    return switch (as) {
      case NONE -> 1;
      case SITE -> shareOfSite;
      default -> own.machines.getFirst().mbps / region.stream().mapToDouble(OwningSite::mbps).sum();
    };
  }

  /** A viewer has come to this segment. */
  public void playing(Digest show, int segment) {
    arrivals.merge(key(show, segment), 1, Integer::sum);
    arrivals.merge(key(show, ANY_SEGMENT), 1, Integer::sum);
  }

  /**
   * A crowd wants this, here or at a site that has asked for it. Every site owns some of a crowd's
   * tiles, so all learn of it, and their few viewers then share its copy.
   */
  public void wantedByCrowd(Digest show, int segment, boolean tiles) {
    (tiles ? tilesWantedAtMs : baseWantedAtMs).put(key(show, segment), time.nowMs());
  }

  /** Groups a segment's sharp pieces by whom this site would ask first. */
  public Collection<List<Integer>> split(
      Digest show, int segment, List<Integer> pieces, OwnerRank asked) {
    if (fleet.size() < 2 || !hasCrowd(show, segment, true)) {
      return List.of(pieces);
    }
    Map<Optional<Remote>, List<Integer>> groups = new LinkedHashMap<>();
    for (int piece : pieces) {
      Optional<Remote> first =
          route(show, segment, piece).stream()
              .filter(hop -> hop.rank.isAbove(asked) && !hop.site.isDown())
              .map(Hop::site)
              .findFirst();
      groups.computeIfAbsent(first, _ -> new ArrayList<>()).add(piece);
    }
    return groups.values();
  }

  /**
   * The owners between this site and the origins, the nearest first. One that is down is followed
   * by its stand-in. A show's own files take the way of its first base layer.
   */
  public List<Hop> route(Wanted wanted) {
    return switch (wanted) {
      case Wanted.ShowFiles files -> route(files.show(), 0, Pieces.BASE);
      case Wanted.Head head -> route(head.show(), head.segment(), Pieces.BASE);
      case Wanted.Tiles tiles -> route(tiles.show(), tiles.segment(), tiles.which().numbers()[0]);
    };
  }

  /** Whether the edge is likely to have a base layer or a show's files on its disk. */
  public boolean isKeeper(Remote edge, Wanted wanted) {
    return !(wanted instanceof Wanted.Tiles it && it.which().sharp())
        && shareOnDisk.applyAsDouble(edge.name, wanted.show()) > 0;
  }

  /** Sites that may have a part, or reach an origin, when this one's own sources have failed. */
  public List<Remote> lastResorts(Wanted wanted) {
    long key = key(wanted.show(), SegmentKey.of(wanted).segment());
    return Stream.of(region, fleet)
        .map(group -> group.stream().flatMap(site -> site.machines.stream()))
        .flatMap(group -> group.sorted(Comparator.comparingDouble(it -> it.lot(key))))
        .distinct()
        .sorted(Comparator.comparing(Candidate::isDown))
        .map(OwningEdge::remote)
        .filter(Objects::nonNull)
        .limit(LAST_RESORTS)
        .toList();
  }

  private List<Hop> route(Digest show, int segment, int piece) {
    if (fleet.size() == 1 && own.machines.size() == 1) {
      return List.of();
    }
    boolean byTile = piece != Pieces.BASE && hasCrowd(show, segment, true);
    long segmentKey = key(show, segment);
    long tileKey = segmentKey + ((1L + Pieces.firstTile(piece)) << Integer.SIZE);
    List<Hop> hops = new ArrayList<>();
    for (OwnerRank rank : FROM_THE_TOP) {
      if (rank == OwnerRank.TILE && (!byTile || !hasRegions())) {
        continue;
      }
      List<OwningSite> group = rank == OwnerRank.REGION ? region : fleet;
      long key = byTile && rank != OwnerRank.FLEET ? tileKey : segmentKey;
      OwningSite owner =
          winners.computeIfAbsent(new Lottery(rank, key), _ -> winner(group, key, true));
      OwningSite acting = owner.isDown() ? winner(group, key, false) : owner;
      Stream.of(acting, owner)
          .filter(site -> !isOwn(site))
          .forEach(site -> prepend(hops, site, rank, show, segment));
      if (rank == OwnerRank.FLEET && piece == Pieces.BASE) {
        keepers(show, segmentKey)
            .reversed()
            .forEach(site -> prepend(hops, site, rank, show, segment));
      }
      if (isOwn(acting)) {
        break;
      }
    }
    prepend(hops, own, OwnerRank.SITE, show, segment);
    return hops;
  }

  /**
   * Sites that have the base layer already are asked before the one that would fetch it. A whole
   * region may be lost, so each is of another, and this site's own comes first.
   */
  private List<OwningSite> keepers(Digest show, long segmentKey) {
    return keepersByRegion
        .computeIfAbsent(
            show,
            _ ->
                fleet.stream()
                    .filter(it -> !isOwn(it) && keeps(it, show))
                    .collect(
                        Collectors.groupingBy(
                            OwningSite::region, LinkedHashMap::new, Collectors.toList()))
                    .values())
        .stream()
        .map(group -> winner(group, segmentKey, false))
        .sorted(
            Comparator.comparing(OwningSite::isDown)
                .thenComparing(it -> !it.region.equals(own.region))
                .thenComparingDouble(it -> it.lot(segmentKey)))
        .limit(KEEPERS)
        .toList();
  }

  private boolean keeps(OwningSite site, Digest show) {
    return site.machines.stream().mapToDouble(it -> shareOnDisk.applyAsDouble(it.name, show)).sum()
        >= NEARLY_WHOLE;
  }

  private static void prepend(
      List<Hop> hops, OwningSite site, OwnerRank rank, Digest show, int segment) {
    for (boolean evenIfDown : new boolean[] {false, true}) {
      Remote machine = site.machineFor(show, segment, evenIfDown);
      if (machine != null && !hops.contains(new Hop(machine, rank))) {
        hops.addFirst(new Hop(machine, rank));
      }
    }
  }

  private boolean isOwn(OwningSite site) {
    return site.name.equals(own.name);
  }

  /** Of a group that is all down, the first. */
  private static <C extends Candidate> C winner(List<C> group, long key, boolean evenIfDown) {
    C winner = group.getFirst();
    double lowest = Double.POSITIVE_INFINITY;
    for (C candidate : group) {
      double lot = candidate.lot(key);
      if (lot < lowest && (evenIfDown || !candidate.isDown())) {
        lowest = lot;
        winner = candidate;
      }
    }
    return winner;
  }

  public boolean hasCrowd(Wanted wanted) {
    boolean tiles = wanted instanceof Wanted.Tiles it && it.which().sharp();
    return hasCrowd(wanted.show(), SegmentKey.of(wanted).segment(), tiles);
  }

  /** Whether many viewers of any one site want the segment: its tiles, or its base layer. */
  public boolean hasCrowd(Digest show, int segment, boolean forTiles) {
    return viewers(show, segment, forTiles) >= CROWD
        || (!forTiles && baseWantedAtMs.containsKey(key(show, segment)))
        || IntStream.rangeClosed(0, forTiles ? CROWD_SEGMENTS : CROWD_BASE_SEGMENTS)
            .anyMatch(behind -> tilesWantedAtMs.containsKey(key(show, segment - behind)));
  }

  /** About how many of this site do. */
  public int viewers(Digest show, int segment, boolean forTiles) {
    int lately = 0;
    int earlier = 0;
    for (int behind = 0; behind <= (forTiles ? CROWD_SEGMENTS : CROWD_BASE_SEGMENTS); behind++) {
      lately += arrivals.getOrDefault(key(show, segment - behind), 0);
      earlier += earlierArrivals.getOrDefault(key(show, segment - behind), 0);
    }
    return Math.max(lately, earlier);
  }

  /** Whether the show is being watched here, but by less than a crowd. */
  public boolean hasFewViewers(Digest show) {
    long key = key(show, ANY_SEGMENT);
    int count = Math.max(arrivals.getOrDefault(key, 0), earlierArrivals.getOrDefault(key, 0));
    return count > 0 && count < CROWD;
  }

  private void beginPeriod() {
    earlierArrivals = arrivals;
    arrivals = new HashMap<>();
    forgetLots();
    for (Map<Long, Long> asked : List.of(tilesWantedAtMs, baseWantedAtMs)) {
      asked.values().removeIf(atMs -> time.nowMs() - atMs > CROWD_ELSEWHERE_MS);
    }
    time.after(CROWD_PERIOD_MS, this::beginPeriod);
  }

  static long key(Digest show, int segment) {
    return show.word0() + segment;
  }
}
