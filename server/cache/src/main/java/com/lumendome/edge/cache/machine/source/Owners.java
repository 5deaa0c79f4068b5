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
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which other sites a fetch goes through. Rendezvous hashing gives each segment an owner in every
 * region and one in the fleet, so it leaves the origins once, and a site that comes or goes moves
 * only its own share. See journal/owners.md.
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

  private static final int LAST_RESORTS = 3;
  private static final int ANY_SEGMENT = Integer.MIN_VALUE;

  private static final List<OwnerRank> FROM_THE_TOP =
      List.of(OwnerRank.FLEET, OwnerRank.TILE, OwnerRank.REGION, OwnerRank.SITE);

  /** A site to ask, and as what. */
  public record Hop(Remote site, OwnerRank rank) {}

  /** {@code remote} is null for this edge. */
  private record Candidate(FleetEdge edge, @Nullable Remote remote) {
    /** The lowest wins. */
    double lot(long key) {
      return -Math.log(1 - Remote.draw(key, edge.node())) / edge.mbps();
    }

    boolean isDown() {
      return remote != null && remote.isDown();
    }
  }

  private record Lottery(OwnerRank rank, long key) {}

  /** Of this period, whoever is down. Each of a crowd's tiles asks for three. */
  private final Map<Lottery, Optional<Remote>> winners = new HashMap<>();

  /** When another site last asked for a segment's tiles for a crowd. */
  private final Map<Long, Long> askedForCrowdAtMs = new HashMap<>();

  /** The same for its base layer. */
  private final Map<Long, Long> baseAskedForCrowdAtMs = new HashMap<>();

  private final CacheTime time;
  private List<Candidate> fleet = List.of();
  private List<Candidate> region = List.of();
  private List<Candidate> site = List.of();

  // How many viewers have come to each segment, in this period and the last.
  private Map<Long, Integer> arrivals = new HashMap<>();
  private Map<Long, Integer> earlierArrivals = new HashMap<>();

  Owners(CacheTime time) {
    this.time = time;
    beginPeriod();
  }

  void use(FleetEdge self, List<FleetEdge> others, Function<String, Remote> remotes) {
    fleet =
        Stream.concat(
                Stream.of(new Candidate(self, null)),
                others.stream().map(edge -> new Candidate(edge, remotes.apply(edge.node()))))
            .toList();
    winners.clear();
    region = fleet.stream().filter(it -> it.edge.region().equals(self.region())).toList();
    site = region.stream().filter(it -> it.edge.site().equals(self.site())).toList();
  }

  /** Whether this edge owns the segment for its site or its region, whoever is down. */
  public boolean owns(Digest show, int segment, OwnerRank as) {
    return owner(as, key(show, as == OwnerRank.SITE ? segment / SEGMENTS_A_MACHINE : segment))
        == null;
  }

  /** The lower it is, the likelier that other sites want the segment from this one. */
  public double ownLot(Digest show, int segment) {
    return fleet.size() < 2 ? segment : fleet.getFirst().lot(key(show, segment));
  }

  /** About how much of each show this edge owns there. */
  public double shareOfRegion() {
    return region.isEmpty()
        ? 1
        : region.getFirst().edge.mbps() / region.stream().mapToDouble(it -> it.edge.mbps()).sum();
  }

  /** A viewer has come to this segment. */
  public void playing(Digest show, int segment) {
    arrivals.merge(key(show, segment), 1, Integer::sum);
    arrivals.merge(key(show, ANY_SEGMENT), 1, Integer::sum);
  }

  /**
   * Another site has asked for this on behalf of a crowd. Every site owns some of a crowd's tiles,
   * so all learn of it, and their few viewers then share its copy.
   */
  public void askedForCrowd(Digest show, int segment, boolean tiles) {
    (tiles ? askedForCrowdAtMs : baseAskedForCrowdAtMs).put(key(show, segment), time.nowMs());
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
   * by its stand-in. Only stores and origins can say whether a show exists, so its files have none.
   */
  public List<Hop> route(Wanted wanted) {
    return switch (wanted) {
      case Wanted.ShowFiles _ -> List.of();
      case Wanted.Head head -> route(head.show(), head.segment(), Pieces.BASE);
      case Wanted.Tiles tiles -> route(tiles.show(), tiles.segment(), tiles.which().numbers()[0]);
    };
  }

  /** Sites that may have a part, or reach an origin, when this one's own sources have failed. */
  public List<Remote> lastResorts(Wanted wanted) {
    long key = key(wanted.show(), SegmentKey.of(wanted).segment());
    return Stream.of(region, fleet)
        .flatMap(group -> group.stream().sorted(Comparator.comparingDouble(it -> it.lot(key))))
        .distinct()
        .sorted(Comparator.comparing(Candidate::isDown))
        .map(Candidate::remote)
        .filter(Objects::nonNull)
        .limit(LAST_RESORTS)
        .toList();
  }

  private List<Hop> route(Digest show, int segment, int piece) {
    if (fleet.size() < 2) {
      return List.of();
    }
    boolean byTile = piece != Pieces.BASE && hasCrowd(show, segment, true);
    long segmentKey = key(show, segment);
    long tileKey = segmentKey + ((1L + Pieces.firstTile(piece)) << Integer.SIZE);
    List<Hop> hops = new ArrayList<>();
    for (OwnerRank rank : FROM_THE_TOP) {
      if ((rank == OwnerRank.TILE && (!byTile || region.size() == fleet.size()))) {
        continue;
      }
      long key =
          rank == OwnerRank.SITE
              ? key(show, segment / SEGMENTS_A_MACHINE)
              : byTile && rank != OwnerRank.FLEET ? tileKey : segmentKey;
      Remote owner = owner(rank, key);
      Remote acting = owner != null && owner.isDown() ? winner(rank, key, false) : owner;
      if (acting != null) {
        hops.addFirst(new Hop(acting, rank));
      }
      if (owner != null && owner != acting) {
        hops.addFirst(new Hop(owner, rank));
      }
      if (acting == null) {
        break;
      }
    }
    return hops;
  }

  /** Null if it is this edge. */
  private @Nullable Remote owner(OwnerRank rank, long key) {
    return winners
        .computeIfAbsent(new Lottery(rank, key), _ -> Optional.ofNullable(winner(rank, key, true)))
        .orElse(null);
  }

  private @Nullable Remote winner(OwnerRank rank, long key, boolean evenIfDown) {
    List<Candidate> group =
        rank == OwnerRank.SITE ? site : rank == OwnerRank.REGION ? region : fleet;
    Remote winner = null;
    double lowest = Double.POSITIVE_INFINITY;
    for (Candidate candidate : group) {
      double lot = candidate.lot(key);
      if (lot < lowest && (evenIfDown || !candidate.isDown())) {
        lowest = lot;
        winner = candidate.remote;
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
        || (!forTiles && baseAskedForCrowdAtMs.containsKey(key(show, segment)))
        || IntStream.rangeClosed(0, forTiles ? CROWD_SEGMENTS : CROWD_BASE_SEGMENTS)
            .anyMatch(behind -> askedForCrowdAtMs.containsKey(key(show, segment - behind)));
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
    winners.clear();
    for (Map<Long, Long> asked : List.of(askedForCrowdAtMs, baseAskedForCrowdAtMs)) {
      asked.values().removeIf(atMs -> time.nowMs() - atMs > CROWD_ELSEWHERE_MS);
    }
    time.after(CROWD_PERIOD_MS, this::beginPeriod);
  }

  static long key(Digest show, int segment) {
    return show.word0() + segment;
  }
}
