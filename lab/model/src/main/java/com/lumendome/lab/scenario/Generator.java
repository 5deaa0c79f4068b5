package com.lumendome.lab.scenario;

import static com.lumendome.media.Grid.SEGMENT_US;

import com.lumendome.config.SitePlace;
import com.lumendome.config.SiteSpec;
import com.lumendome.config.YamlValue;
import com.lumendome.lab.heads.SyntheticHead;
import com.lumendome.lab.heads.TraceSource;
import com.lumendome.lab.scenario.Recipe.Range;
import com.lumendome.lab.scenario.Scenario.Show;
import com.lumendome.lab.scenario.Scenario.Site;
import com.lumendome.lab.scenario.Scenario.Viewer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Makes the shows, sites and viewers of a recipe, the same for the same seed. */
final class Generator {
  private static final double SITE_LINK_MBPS = 10_000;

  private static final double SHOW_SKEW = 0.9;

  /** Past about this many, viewers share synthetic traces, which bounds a crowd's memory. */
  private static final int MAX_HEADS = 2_400;

  private final Recipe recipe;
  private final LinkRecipe links;
  private final SplittableRandom linkRandom;
  private final long durationUs;
  private final List<Show> shows = new ArrayList<>();
  private final List<Site> sites = new ArrayList<>();
  private final List<Viewer> viewers = new ArrayList<>();

  /** A trace, and the place in its show at which those who share it start. */
  private record Sitting(Show show, long startUs, TraceSource trace) {}

  /** Makes its own sites, unless it is given a cluster's. */
  Generator(YamlValue block, long seed, long durationUs, List<SiteSpec> deployed) {
    this.recipe = Recipe.read(block, durationUs, Math.max(1, deployed.size()));
    this.links = LinkRecipe.read(block);
    this.linkRandom = new SplittableRandom(~seed);
    this.durationUs = durationUs;
    // Apart, so that changing the history, say, changes nothing else.
    SplittableRandom random = new SplittableRandom(seed);
    List<Sitting> sittings = makeShows(random.split());
    List<Site> homes =
        deployed.isEmpty() ? makeSites(block, random.split()) : takeSites(block, deployed);
    Collections.shuffle(sittings, random);
    List<Sitting> atRealSize = recipe.realSizeSites() > 0 ? realSizeCopy(sittings) : List.of();
    for (int i = 0; i < recipe.viewers(); i++) {
      Site home = homes.get(i);
      List<Sitting> choice = home.realSize() ? atRealSize : sittings;
      viewers.add(viewer("v" + (i + 1), home, choice.get(i % choice.size()), random));
    }
  }

  List<Show> shows() {
    return shows;
  }

  List<Site> sites() {
    return sites;
  }

  List<Viewer> viewers() {
    return viewers;
  }

  /** Returns a sitting for each viewer. */
  private List<Sitting> makeShows(SplittableRandom random) {
    boolean synthetic = recipe.videos().isEmpty();
    int[] limits = IntStream.generate(recipe::viewers).limit(recipe.shows()).toArray();
    int atPremiere =
        (int) Math.round(recipe.viewers() * recipe.premiere().map(Premiere::share).orElse(0.0));
    int[] audiences = apportion(recipe.viewers() - atPremiere, limits, synthetic ? SHOW_SKEW : 0);
    List<Sitting> sittings = new ArrayList<>();
    for (int i = 0; i < recipe.shows(); i++) {
      String id = "show" + (i + 1);
      long seed = random.nextInt(Integer.MAX_VALUE);
      List<Sitting> distinct =
          synthetic
              ? syntheticShow(id, seed, audiences[i], random.split())
              : recordedShow(id, seed, recipe.videos().get(i), random.split());
      sittings.addAll(seat(audiences[i], distinct));
    }
    if (recipe.premiere().isPresent()) {
      Show show =
          new Show(
              Premiere.SHOW,
              recipe.showSeconds(),
              random.nextInt(Integer.MAX_VALUE),
              List.of(),
              false,
              recipe.video(),
              recipe.premiere().map(Premiere::atUs));
      sittings.addAll(seat(atPremiere, syntheticHeads(show, atPremiere, random.split())));
    }
    return sittings;
  }

  /** Adds the show of these sittings, and deals them to its audience. */
  private List<Sitting> seat(int audience, List<Sitting> distinct) {
    shows.add(distinct.getFirst().show());
    return IntStream.range(0, audience).mapToObj(i -> distinct.get(i % distinct.size())).toList();
  }

  /** Sites at real size play only the first show, since each takes 18 MB a second on disk. */
  private List<Sitting> realSizeCopy(List<Sitting> sittings) {
    Show first = shows.getFirst();
    Show copy =
        new Show(
            first.id() + "-real",
            first.seconds(),
            first.seed(),
            first.history(),
            true,
            first.video());
    shows.add(copy);
    return sittings.stream()
        .filter(sitting -> sitting.show().id().equals(first.id()))
        .map(sitting -> new Sitting(copy, sitting.startUs(), sitting.trace()))
        .toList();
  }

  private List<Sitting> syntheticShow(String id, long seed, int audience, SplittableRandom random) {
    long showUs = recipe.showSeconds() * SEGMENT_US;
    List<TraceSource> history =
        random
            .split()
            .longs(recipe.history())
            .<TraceSource>mapToObj(
                head ->
                    new SyntheticHead(
                        recipe.heads(), recipe.historyFireworks(), seed, head, 0, showUs))
            .toList();
    Show show = new Show(id, recipe.showSeconds(), seed, history, false, recipe.video());
    return syntheticHeads(show, audience, random);
  }

  private List<Sitting> syntheticHeads(Show show, int audience, SplittableRandom random) {
    long heads =
        Math.clamp((long) audience * MAX_HEADS / recipe.viewers(), 1, Math.max(1, audience));
    List<Sitting> sittings = new ArrayList<>();
    while (sittings.size() < heads) {
      long startUs = startUs(show, random);
      long untilUs = Math.min(show.seconds() * SEGMENT_US, startUs + durationUs + 4 * SEGMENT_US);
      TraceSource trace =
          new SyntheticHead(
              recipe.heads(), recipe.fireworks(), show.seed(), random.nextLong(), startUs, untilUs);
      sittings.add(new Sitting(show, startUs, trace));
    }
    return sittings;
  }

  private List<Sitting> recordedShow(String id, long seed, Video video, SplittableRandom random) {
    Show show =
        new Show(id, video.seconds(), seed, video.history(recipe.history()), false, recipe.video());
    return video.scored().stream().map(t -> new Sitting(show, startUs(show, random), t)).toList();
  }

  private long startUs(Show show, SplittableRandom random) {
    long latestMs = (show.seconds() * SEGMENT_US - durationUs) / 1_000;
    return recipe.timing() == Recipe.Timing.SCATTERED
            && latestMs > 0
            && show.showingAtUs().isEmpty()
        ? random.nextLong(latestMs) * 1_000
        : 0;
  }

  /** Returns a home for each viewer. Sites lie on a ring, large and small mixed. */
  private List<Site> makeSites(YamlValue block, SplittableRandom random) {
    int count = recipe.sites();
    double usualMbps = count == 1 ? recipe.viewers() * SiteSpec.MBPS_A_VIEWER : SITE_LINK_MBPS;
    Range rates = recipe.siteLinkMbps().orElse(new Range(usualMbps, usualMbps));
    int real = recipe.realSizeSites();
    double[] linksMbps = new double[count];
    Arrays.setAll(
        linksMbps, i -> (i < real ? recipe.realSizeLinkMbps().orElse(rates) : rates).draw(random));
    List<Integer> ranking = rankBySize(random);
    for (int rank = 0; rank < recipe.largestLinksMbps().size(); rank++) {
      linksMbps[ranking.get(rank)] = recipe.largestLinksMbps().get(rank);
    }
    for (int i = 0; i < count; i++) {
      List<String> neighbors = i < real ? onRing(i, 0, real) : onRing(i, real, count);
      SitePlace place =
          (recipe.regions() == 0
                  ? SitePlace.UNSTATED
                  : SitePlace.in("r" + (i * recipe.regions() / count + 1)))
              .filledAt(SitePlace.readFillMbps(block));
      sites.add(
          new Site(
              "s" + (i + 1),
              linksMbps[i],
              neighbors,
              MachineSpread.withEdges(place, "s" + (i + 1), edgesOf(i, block)),
              i < real,
              recipe.coresOf(i),
              ScenarioReader.queueUs(block),
              ScenarioReader.networkShare(block),
              detoursUs(block, neighbors),
              Optional.empty()));
    }
    if (!recipe.siteViewers().isEmpty()) {
      return listedHomes();
    }
    List<Site> bySize = ranking.stream().map(sites::get).toList();
    int[] limits = bySize.stream().mapToInt(Site::capacity).toArray();
    long room = IntStream.of(limits).asLongStream().sum();
    if (room < recipe.viewers()) {
      throw block.error(
          "the sites admit %d viewers, not %d; give more sites or faster links"
              .formatted(room, recipe.viewers()));
    }
    return homes(bySize, apportion(recipe.viewers(), limits, recipe.siteSkew()));
  }

  /** The sites' numbers from 0, the one with the most viewers first. */
  private List<Integer> rankBySize(SplittableRandom random) {
    List<Integer> ranking = new ArrayList<>(IntStream.range(0, recipe.sites()).boxed().toList());
    if (recipe.siteViewers().isEmpty()) {
      Collections.shuffle(ranking.subList(1, ranking.size()), random);
    } else {
      ranking.sort(Comparator.comparingInt(site -> -recipe.siteViewers().get(site)));
    }
    return ranking;
  }

  /** Returns a home for each viewer, in proportion to the sites' capacities and even past them. */
  private List<Site> takeSites(YamlValue block, List<SiteSpec> deployed) {
    for (String key :
        List.of(
            "sites",
            "site_edges",
            "regions",
            "site_link_mbps",
            "largest_links_mbps",
            "site_skew",
            "real_size_sites",
            "real_size_link_mbps")) {
      if (block.find(key).isPresent()) {
        throw block.get(key).error("'" + key + "' does not go with --cluster, which has the sites");
      }
    }
    if (recipe.sites() != deployed.size()) {
      throw block
          .get("site_viewers")
          .error("give a count for each of the cluster's " + deployed.size() + " sites");
    }
    for (SiteSpec spec : deployed) {
      sites.add(
          Site.of(
              spec,
              recipe.coresOf(sites.size()),
              ScenarioReader.queueUs(block),
              ScenarioReader.networkShare(block),
              detoursUs(block, spec.neighbors())));
    }
    if (!recipe.siteViewers().isEmpty()) {
      return listedHomes();
    }
    int[] counts = new int[sites.size()];
    long roomLeft = sites.stream().mapToLong(Site::capacity).sum();
    int left = recipe.viewers();
    for (int i = 0; i < counts.length; i++) {
      counts[i] = (int) Math.round((double) left * sites.get(i).capacity() / roomLeft);
      left -= counts[i];
      roomLeft -= sites.get(i).capacity();
    }
    return homes(sites, counts);
  }

  private int edgesOf(int site, YamlValue block) {
    List<YamlValue> counts = Recipe.forEachSite(block, "site_edges", recipe.sites());
    return counts.isEmpty() ? 1 : ScenarioReader.edges(counts.get(site % counts.size()));
  }

  private List<Site> listedHomes() {
    return homes(sites, recipe.siteViewers().stream().mapToInt(Integer::intValue).toArray());
  }

  private static Map<String, Long> detoursUs(YamlValue block, List<String> neighbors) {
    Map<String, Long> detoursUs = new TreeMap<>();
    block
        .find("detour_ms")
        .map(ScenarioReader::detourUs)
        .ifPresent(us -> neighbors.forEach(neighbor -> detoursUs.put(neighbor, us)));
    return detoursUs;
  }

  /** A site's four nearest among those numbered {@code from} up to, but not, {@code to}. */
  private static List<String> onRing(int site, int from, int to) {
    return IntStream.of(1, -1, 2, -2)
        .map(step -> from + Math.floorMod(site - from + step, to - from))
        .filter(other -> other != site)
        .distinct()
        .mapToObj(other -> "s" + (other + 1))
        .toList();
  }

  private static List<Site> homes(List<Site> sites, int[] crowds) {
    List<Site> homes = new ArrayList<>();
    for (int i = 0; i < crowds.length; i++) {
      homes.addAll(Collections.nCopies(crowds[i], sites.get(i)));
    }
    return homes;
  }

  /** Deals the viewers out by Zipf's law. What a full place cannot take goes to the others. */
  private static int[] apportion(int viewers, int[] limits, double skew) {
    int[] counts = new int[limits.length];
    int left = viewers;
    while (left > 0) {
      int[] open = IntStream.range(0, limits.length).filter(i -> counts[i] < limits[i]).toArray();
      double perWeight = left / IntStream.of(open).mapToDouble(i -> Math.pow(i + 1, -skew)).sum();
      for (int i : open) {
        int due = Math.max(1, (int) (perWeight * Math.pow(i + 1, -skew)));
        int dealt = Math.min(left, Math.min(due, limits[i] - counts[i]));
        counts[i] += dealt;
        left -= dealt;
      }
    }
    return counts;
  }

  /** A latecomer to a showing starts as far in as it is late, so that playheads agree. */
  private Viewer viewer(String id, Site home, Sitting sitting, SplittableRandom random) {
    long joinUs = 1_000 * (long) (random.nextDouble() * recipe.joinOverS() * 1_000);
    long aheadUs = random.nextLong(1_000) * 1_000;
    long startUs =
        switch (recipe.timing()) {
          case ALIGNED -> joinUs;
          case SPREAD -> joinUs + aheadUs;
          case SCATTERED -> sitting.startUs();
        };
    Show show = sitting.show();
    Range linkMbps = links.isSlow(viewers.size()) ? links.slowMbps() : recipe.linkMbps();
    return new Viewer(
        id,
        home.id(),
        show.id(),
        joinUs,
        show.startUs(joinUs, startUs) % (show.seconds() * SEGMENT_US),
        Math.min(durationUs - joinUs, Math.round(recipe.watchS() * 1e6)),
        linkMbps.draw(random),
        Math.round(recipe.rttMs().draw(random) * 1_000),
        sitting.trace(),
        links.draw(viewers.size(), linkMbps, durationUs - joinUs, linkRandom));
  }
}
