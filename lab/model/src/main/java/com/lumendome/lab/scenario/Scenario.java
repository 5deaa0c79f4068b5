package com.lumendome.lab.scenario;

import com.lumendome.config.SiteMachines;
import com.lumendome.config.SitePlace;
import com.lumendome.config.SiteSpec;
import com.lumendome.config.SteeringMode;
import com.lumendome.lab.heads.TraceSource;
import com.lumendome.lab.link.AccessLink;
import com.lumendome.lab.link.LinkTrace;
import com.lumendome.media.BadInputException;
import com.lumendome.routing.FleetMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Everything that a run or a simulation plays. Times count from the start of the run. Rates are as
 * written in the file, before {@code byteScale} is applied.
 *
 * @param faults in order of time
 */
public record Scenario(
    String name,
    long seed,
    long durationUs,
    double byteScale,
    List<Show> shows,
    List<Site> sites,
    List<Viewer> viewers,
    List<Fault> faults,
    Backend backend,
    SteeringMode steering,
    Headset headset) {

  /** A viewer's first frame is due this long after it joins, unless it waits for a showing. */
  public static final long STARTUP_US = 2_000_000;

  // A crowd's thread closes a player in well under a millisecond.
  private static final long LEAVING_GAP_US = 1_000;
  private static final long LONGEST_LEAVING_US = 2_000_000;

  /** History is uploaded under names that start with this, and only those make crowd maps. */
  public static final String HISTORY_PREFIX = "history-";

  /**
   * A show.
   *
   * @param history traces of earlier viewers
   * @param realSize whether it is exempt from the byte scale
   * @param video a film that is cut or repeated to the show's length; null for a synthetic show
   * @param showingAtUs when its showing starts, if its viewers are those of one
   */
  public record Show(
      String id,
      int seconds,
      long seed,
      List<TraceSource> history,
      boolean realSize,
      @Nullable Film video,
      Optional<Long> showingAtUs) {
    public Show(
        String id,
        int seconds,
        long seed,
        List<TraceSource> history,
        boolean realSize,
        @Nullable Film video) {
      this(id, seconds, seed, history, realSize, video, Optional.empty());
    }

    public Show(String id, int seconds, long seed, List<TraceSource> history) {
      this(id, seconds, seed, history, false, null);
    }

    public Show withShowing(Optional<Long> atUs) {
      return new Show(id, seconds, seed, history, realSize, video, atUs);
    }

    /**
     * Where a viewer starts who asks for {@code wantedUs}. At a showing, it is where the others
     * are.
     */
    long startUs(long joinUs, long wantedUs) {
      return showingAtUs.map(atUs -> Math.max(0, joinUs + STARTUP_US - atUs)).orElse(wantedUs);
    }
  }

  /**
   * An edge and its site's viewer link, whose rate is the rate on the wire. As in a cluster file, a
   * site of several machines has one of these for each; see {@link MachineSpread}.
   *
   * @param realSize whether it is exempt from the byte scale, as its neighbors and shows then are
   * @param cores how many its edge has to itself; if empty, it shares the rest of the run's
   * @param detoursUs what each other site adds to the round trip of this one's viewers
   * @param deployed its entry in a cluster file, if it was taken from one
   * @param queueUs the longest that a packet waits for the link before it is dropped
   * @param networkShare the part of the link that the network really carries; the edge is not told
   */
  public record Site(
      String id,
      double linkMbps,
      List<String> neighbors,
      SitePlace place,
      boolean realSize,
      OptionalInt cores,
      long queueUs,
      double networkShare,
      Map<String, Long> detoursUs,
      Optional<SiteSpec> deployed) {
    public static final long USUAL_QUEUE_US = 100_000;

    public Site(String id, double linkMbps, List<String> neighbors) {
      this(
          id,
          linkMbps,
          neighbors,
          SitePlace.UNSTATED,
          false,
          OptionalInt.empty(),
          USUAL_QUEUE_US,
          1,
          Map.of(),
          Optional.empty());
    }

    public SiteMachines machines() {
      return place.machinesWith(id);
    }

    Site asMachine(String machine, List<String> near, Map<String, Long> detoursToNearUs) {
      return new Site(
          machine,
          linkMbps,
          near,
          place,
          realSize,
          cores,
          queueUs,
          networkShare,
          detoursToNearUs,
          deployed);
    }

    public int capacity() {
      return deployed.map(SiteSpec::viewers).orElse(SiteSpec.viewersFor(linkMbps));
    }

    public OptionalInt maxGuests() {
      return deployed.map(SiteSpec::maxGuests).orElse(OptionalInt.empty());
    }

    static Site of(
        SiteSpec spec,
        OptionalInt cores,
        long queueUs,
        double networkShare,
        Map<String, Long> detoursUs) {
      return new Site(
          spec.id(),
          spec.linkMbps(),
          spec.neighbors(),
          spec.place(),
          false,
          cores,
          queueUs,
          networkShare,
          detoursUs,
          Optional.of(spec));
    }
  }

  /**
   * One row of the viewers file.
   *
   * @param site the viewer's home site
   * @param startUs the media position that is due at {@link Scenario#startAtUs}
   * @param linkMbps of a link with a trace, the mean
   */
  public record Viewer(
      String id,
      String site,
      String show,
      long joinUs,
      long startUs,
      long watchUs,
      double linkMbps,
      long rttUs,
      TraceSource trace,
      LinkConditions conditions) {
    public Viewer {
      linkMbps = conditions.trace() == null ? linkMbps : conditions.trace().meanMbps();
    }

    Viewer watching(long forUs) {
      return new Viewer(id, site, show, joinUs, startUs, forUs, linkMbps, rttUs, trace, conditions);
    }

    public Viewer(
        String id,
        String site,
        String show,
        long joinUs,
        long startUs,
        long watchUs,
        double linkMbps,
        long rttUs,
        TraceSource trace) {
      this(id, site, show, joinUs, startUs, watchUs, linkMbps, rttUs, trace, LinkConditions.CLEAN);
    }
  }

  /**
   * The limits of each site's cache, where the scenario sets them.
   *
   * @param warm whether sites hold their viewers' shows when the run starts
   * @param mirrored whether they then hold every show's base layer
   * @param kept whether they then hold the sharp tiles that they keep for the fleet
   * @param poolSeconds how many distinct segments the synthetic shows are made of
   */
  public record Cache(
      Optional<Integer> memoryMb,
      Optional<Integer> diskMb,
      boolean warm,
      boolean mirrored,
      boolean kept,
      Optional<Integer> poolSeconds) {
    public static final Cache DEFAULT = new Cache(Optional.empty(), Optional.empty(), false);

    public Cache(Optional<Integer> memoryMb, Optional<Integer> diskMb, boolean warm) {
      this(memoryMb, diskMb, warm, false, false, Optional.empty());
    }

    public Cache withMirror() {
      return new Cache(memoryMb, diskMb, warm, true, kept, poolSeconds);
    }
  }

  /**
   * The nodes behind the sites, which a scenario counts but does not list.
   *
   * @param routed whether players ask the front door for their homes
   * @param bucketServers how many S3 servers hold the shows in a real run; with none, origins do
   * @param bucketCache whether sites reach the first of them through nginx
   * @param bucketPrivate whether only origins read them
   * @param ticketUs if viewers buy their tickets as they join, how long one keeps a simulated
   *     origin busy
   */
  public record Backend(
      int registrarGroups,
      int traceGroups,
      Cache cache,
      OriginLink originLink,
      boolean routed,
      int bucketServers,
      boolean bucketCache,
      boolean bucketPrivate,
      Optional<Integer> ticketUs) {
    public static final Backend DEFAULT = new Backend(1, 1, Cache.DEFAULT);

    public static final String BUCKET_CACHE = "bucket-cache";

    private static final int GROUP_SIZE = 3;

    public Backend(int registrarGroups, int traceGroups, Cache cache) {
      this(registrarGroups, traceGroups, cache, OriginLink.NEAR);
    }

    public Backend(int registrarGroups, int traceGroups, Cache cache, OriginLink originLink) {
      this(
          registrarGroups,
          traceGroups,
          cache,
          originLink,
          false,
          0,
          false,
          false,
          Optional.empty());
    }

    public List<String> origins() {
      return List.of("origin1", "origin2");
    }

    public List<String> buckets() {
      return IntStream.rangeClosed(1, bucketServers).mapToObj(number -> "bucket" + number).toList();
    }

    /** The buckets, and then their cache. */
    public List<String> stores() {
      return Stream.concat(
              buckets().stream(), bucketCache ? Stream.of(BUCKET_CACHE) : Stream.empty())
          .toList();
    }

    /** The groups of registrars: {@code registrar1-3}, {@code registrar4-6} and so on. */
    public List<List<String>> registrars() {
      return groups("registrar", registrarGroups);
    }

    /** The groups of trace stores: {@code traces1-3}, {@code traces4-6} and so on. */
    public List<List<String>> traceStores() {
      return groups("traces", traceGroups);
    }

    public List<String> nodes() {
      return Stream.of(List.of(origins()), registrars(), traceStores())
          .flatMap(List::stream)
          .flatMap(List::stream)
          .toList();
    }

    private static List<List<String>> groups(String prefix, int count) {
      return IntStream.range(0, count)
          .mapToObj(
              group ->
                  IntStream.rangeClosed(1, GROUP_SIZE)
                      .mapToObj(member -> prefix + (group * GROUP_SIZE + member))
                      .toList())
          .toList();
    }
  }

  public Scenario {
    shows = List.copyOf(shows);
    sites = IndexedSites.of(sites);
    viewers = List.copyOf(viewers);
    faults = List.copyOf(faults);
  }

  /** With the usual steering and headset. */
  public Scenario(
      String name,
      long seed,
      long durationUs,
      double byteScale,
      List<Show> shows,
      List<Site> sites,
      List<Viewer> viewers,
      List<Fault> faults,
      Backend backend) {
    this(
        name,
        seed,
        durationUs,
        byteScale,
        shows,
        sites,
        viewers,
        faults,
        backend,
        SteeringMode.PRICE,
        Headset.STANDARD);
  }

  /** The same with another steering, unless that is null. */
  public Scenario steered(@Nullable SteeringMode other) {
    return other == null
        ? this
        : new Scenario(
            name,
            seed,
            durationUs,
            byteScale,
            shows,
            sites,
            viewers,
            faults,
            backend,
            other,
            headset);
  }

  public Scenario seenThrough(Headset other) {
    return new Scenario(
        name, seed, durationUs, byteScale, shows, sites, viewers, faults, backend, steering, other);
  }

  public Show show(String id) {
    return shows.stream().filter(show -> show.id().equals(id)).findFirst().orElseThrow();
  }

  public Site site(String id) {
    return IndexedSites.of(sites).named(id);
  }

  /** Each call makes a new one. */
  public FleetMap fleetMap() {
    return fleetMapOf(sites);
  }

  static FleetMap fleetMapOf(List<Site> sites) {
    return new FleetMap(
        sites.stream()
            .map(
                it -> new FleetMap.Entry(it.id, it.neighbors, it.place, it.capacity(), it.realSize))
            .toList());
  }

  public double byteScaleOf(Show show) {
    return show.realSize() ? 1 : byteScale;
  }

  public double byteScaleOf(Site site) {
    return site.realSize() ? 1 : byteScale;
  }

  /** A site's link as it is shaped, after the byte scale. */
  public double scaledMbps(Site site) {
    return site.linkMbps() * byteScaleOf(site);
  }

  /** A viewer's own link as it is shaped, after the byte scale. */
  public double scaledMbps(Viewer viewer) {
    return viewer.linkMbps() * byteScaleOf(show(viewer.show()));
  }

  /** The round trip between a viewer and a site that serves it. */
  public long roundTripUs(Viewer viewer, String site) {
    return viewer.rttUs() + IndexedSites.of(sites).detourUs(viewer.site(), site);
  }

  /** A new model of a viewer's own link, for packets to cross. */
  public AccessLink accessLink(Viewer viewer) {
    LinkConditions conditions = viewer.conditions();
    return new AccessLink(
        Objects.requireNonNullElse(conditions.trace(), LinkTrace.steady(viewer.linkMbps())),
        viewer.joinUs(),
        byteScaleOf(show(viewer.show())),
        conditions.lossPct(),
        conditions.batchUs(),
        seed << Integer.SIZE ^ viewer.id().hashCode());
  }

  /** For a {@code mode} that does not apply viewers' links to their packets. */
  public void refuseLinkConditions(String mode) {
    for (Viewer viewer : viewers) {
      if (!viewer.conditions().clean()) {
        throw new BadInputException(
            "%s has 'loss_pct', 'batch_ms' or a link trace, which %s cannot produce; use 'lumen run --network packet'"
                .formatted(viewer.id(), mode));
      }
    }
  }

  /** For a {@code mode} that has no say in the queue of a site's link. */
  public void refuseQueues(String mode) {
    for (Site site : sites) {
      if (site.queueUs() != Site.USUAL_QUEUE_US) {
        throw new BadInputException(
            "%s has 'queue_ms', which %s cannot produce; use 'lumen run --network packet'"
                .formatted(site.id(), mode));
      }
    }
  }

  /** For a {@code mode} that shapes each link as the cluster file states it. */
  public void refuseNetworkShares(String mode) {
    for (Site site : sites) {
      if (site.networkShare() < 1) {
        throw new BadInputException(
            "%s has 'network_share', which %s cannot produce".formatted(site.id(), mode));
      }
    }
  }

  /** For a {@code mode} that cannot give an edge cores of its own. */
  public void refuseCores(String mode) {
    for (Site site : sites) {
      if (site.cores().isPresent()) {
        throw new BadInputException(
            "%s has 'cores', which %s cannot give it".formatted(site.id(), mode));
      }
    }
  }

  public boolean isSite(String node) {
    return sites.stream().anyMatch(site -> site.id().equals(node));
  }

  /** Every node that a fault may target. */
  public List<String> nodes() {
    return Stream.concat(backend.nodes().stream(), sites.stream().map(Site::id)).toList();
  }

  /** Those, and then the bucket's servers. */
  public List<String> nodesAndBuckets() {
    return Stream.concat(nodes().stream(), backend.stores().stream()).toList();
  }

  /** The viewers whose shows are at their sites when the run starts. A showing begins cold. */
  public Stream<Viewer> warmViewers() {
    return backend.cache().warm()
        ? viewers.stream().filter(viewer -> showingAtUs(viewer).isEmpty())
        : Stream.empty();
  }

  public Optional<Long> showingAtUs(Viewer viewer) {
    return show(viewer.show()).showingAtUs();
  }

  /** When a viewer's first frame is due. */
  public long startAtUs(Viewer viewer) {
    return Math.max(viewer.joinUs() + STARTUP_US, showingAtUs(viewer).orElse(0L));
  }

  /** The most viewers that are present at once. */
  public int peakViewers() {
    TreeMap<Long, Integer> changes = new TreeMap<>();
    for (Viewer viewer : viewers) {
      changes.merge(viewer.joinUs(), 1, Integer::sum);
      changes.merge(leaveUs(viewer), -1, Integer::sum);
    }
    int present = 0;
    int peak = 0;
    for (int change : changes.values()) {
      present += change;
      peak = Math.max(peak, present);
    }
    return peak;
  }

  /** When a viewer leaves: after its watch time, or when its show or the run ends. */
  public long leaveUs(Viewer viewer) {
    long restOfShowUs = show(viewer.show()).seconds() * 1_000_000L - viewer.startUs();
    long untilUs = viewer.joinUs() + Math.min(viewer.watchUs(), durationUs - viewer.joinUs());
    return Math.min(untilUs, startAtUs(viewer) + restOfShowUs);
  }

  /**
   * The same, but those who are present at the end play on for a while, and leave one after
   * another. To close thousands of players in one instant holds up a crowd, and so its last
   * regrants.
   */
  public Scenario leavingInTurn() {
    long present = viewers.stream().filter(viewer -> leaveUs(viewer) == durationUs).count();
    long spreadUs = Math.min(LONGEST_LEAVING_US, present * LEAVING_GAP_US);
    List<Viewer> later = new ArrayList<>();
    long turn = 0;
    for (Viewer viewer : viewers) {
      long untilUs = leaveUs(viewer);
      later.add(
          untilUs < durationUs
              ? viewer
              : viewer.watching(untilUs + spreadUs * turn++ / present - viewer.joinUs()));
    }
    return new Scenario(
        name,
        seed,
        durationUs + spreadUs,
        byteScale,
        shows,
        sites,
        later,
        faults,
        backend,
        steering,
        headset);
  }

  /** Only the viewers whose home is one of these sites. */
  public Scenario homeAt(List<String> homes) {
    List<Viewer> theirs = viewers.stream().filter(viewer -> homes.contains(viewer.site())).toList();
    return new Scenario(
        name,
        seed,
        durationUs,
        byteScale,
        shows,
        sites,
        theirs,
        faults,
        backend,
        steering,
        headset);
  }
}
