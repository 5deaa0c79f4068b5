package com.lumendome.lab.scenario;

import com.lumendome.config.YamlValue;
import com.lumendome.lab.heads.FireworkKind;
import com.lumendome.lab.heads.Fireworks;
import com.lumendome.lab.heads.Temperament;
import com.lumendome.media.Decimals;
import com.lumendome.media.Manifest;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A scenario's {@code generate} block. With every key left out, it is the reference show.
 *
 * @param regions into how many arcs the ring of sites is cut; 0 if sites state no region
 * @param siteLinkMbps if absent, one site is exactly full, and several have 10 Gbps each
 * @param largestLinksMbps of the largest sites in order, in place of {@code siteLinkMbps}
 * @param siteSkew the nth site by size has n to the minus this of the first's demand
 * @param siteViewers each site's audience; if empty, sizes follow Zipf's law
 * @param siteCores each site's own cores, 0 for none, or one count for all; may be empty
 * @param realSizeSites how many sites, from the first, are exempt from the byte scale
 * @param realSizeLinkMbps of those sites; if absent, like the others'
 * @param video the film that every show plays; null for synthetic shows
 * @param videos recorded traces, one show for each; if empty, heads are synthetic
 * @param history how many earlier viewers each show has
 */
record Recipe(
    int viewers,
    int sites,
    int regions,
    List<Integer> siteViewers,
    List<Integer> siteCores,
    int realSizeSites,
    Optional<Range> realSizeLinkMbps,
    int shows,
    int showSeconds,
    Optional<Premiere> premiere,
    @Nullable Film video,
    Timing timing,
    double joinOverS,
    double watchS,
    Optional<Range> siteLinkMbps,
    List<Double> largestLinksMbps,
    double siteSkew,
    Range linkMbps,
    Range rttMs,
    Temperament heads,
    List<Video> videos,
    Fireworks fireworks,
    int history,
    Fireworks historyFireworks) {
  static final int MAX_VIEWERS = 400_000;
  static final int MAX_SITES = 1_200;

  private static final int MAX_SHOWS = 1_000;
  private static final int MAX_HISTORY = 1_000;

  /** It fills 3 sites of 120 at the peak. */
  private static final double USUAL_SITE_SKEW = 0.7;

  /** How the viewers' playheads relate. */
  enum Timing {
    /** All agree, as in a scheduled showing. */
    ALIGNED,

    /** They are spread over one second. */
    SPREAD,

    /** Each viewer starts anywhere in its show. */
    SCATTERED
  }

  /** Values from {@code min} to {@code max}, all equally likely. */
  record Range(double min, double max) {
    /** Rounded to a tenth, so that it reads well in a file. */
    double draw(RandomGenerator random) {
      return Math.clamp(Decimals.rounded(min + (max - min) * random.nextDouble(), 1), min, max);
    }

    static Range read(YamlValue value, double least, double most) {
      List<YamlValue> ends = value.items();
      if (ends.isEmpty() || ends.size() > 2) {
        throw value.error("give a range such as [25, 200], or one value such as [25]");
      }
      double min = ends.getFirst().number(least, most);
      return new Range(min, ends.getLast().number(min, most));
    }
  }

  static Recipe read(YamlValue block, long durationUs, int usualSites) {
    block.only(
        "viewers",
        "sites",
        "regions",
        "site_viewers",
        "site_cores",
        "site_edges",
        "real_size_sites",
        "real_size_link_mbps",
        "shows",
        "show_seconds",
        "premiere",
        "video",
        "codec",
        "tiles",
        "timing",
        "join_over_s",
        "watch_s",
        "site_link_mbps",
        "largest_links_mbps",
        "site_skew",
        "fill_mbps",
        "link_mbps",
        "slow_share",
        "slow_link_mbps",
        "rtt_ms",
        "detour_ms",
        "loss_pct",
        "batch_ms",
        "link_trace",
        "wifi",
        "dropout_every_s",
        "dropout_ms",
        "queue_ms",
        "network_share",
        "heads",
        "traces",
        "videos",
        "fireworks",
        "firework_kinds",
        "history",
        "mirror_history");
    Optional<YamlValue> traces = block.find("traces");
    for (String key :
        traces.isPresent()
            ? List.of(
                "shows",
                "show_seconds",
                "premiere",
                "heads",
                "fireworks",
                "firework_kinds",
                "mirror_history")
            : List.of("videos")) {
      if (block.find(key).isPresent()) {
        String rule = traces.isPresent() ? "' does not go with" : "' needs";
        throw block.get(key).error("'" + key + rule + " 'traces'");
      }
    }
    Video.Part part =
        block.find("videos").map(v -> v.choice(Video.Part.class)).orElse(Video.Part.MEASURING);
    List<Video> videos = traces.map(folder -> Video.list(folder, part)).orElse(List.of());
    double durationS = durationUs / 1e6;
    int runSeconds = (int) Math.min(Math.ceil(durationS), Manifest.MAX_SEGMENTS);
    List<FireworkKind> kinds = fireworkKinds(block);
    boolean mirrored = block.find("mirror_history").map(YamlValue::flag).orElse(false);
    List<Integer> siteViewers = siteViewers(block);
    int listed = siteViewers.stream().mapToInt(Integer::intValue).sum();
    int sites =
        integer(
            block, "sites", 1, MAX_SITES, siteViewers.isEmpty() ? usualSites : siteViewers.size());
    return new Recipe(
        integer(block, "viewers", 1, MAX_VIEWERS, listed > 0 ? listed : 2_000),
        sites,
        integer(block, "regions", 1, sites, 0),
        siteViewers,
        siteCores(block, sites),
        integer(block, "real_size_sites", 0, sites, 0),
        block.find("real_size_link_mbps").map(range -> Range.read(range, 1, 1_000_000)),
        videos.isEmpty() ? integer(block, "shows", 1, MAX_SHOWS, 1) : videos.size(),
        integer(block, "show_seconds", 1, Manifest.MAX_SEGMENTS, runSeconds),
        block.find("premiere").map(it -> Premiere.read(it, durationUs)),
        Film.read(block).orElse(null),
        block.find("timing").map(timing -> timing.choice(Timing.class)).orElse(Timing.ALIGNED),
        block
            .find("join_over_s")
            .map(s -> s.number(0, durationS))
            .orElse(Math.min(2, durationS / 4)),
        block.find("watch_s").map(s -> s.number(1, Manifest.MAX_SEGMENTS)).orElse(durationS),
        block.find("site_link_mbps").map(range -> Range.read(range, 1, 1_000_000)),
        largestLinksMbps(block, sites),
        block.find("site_skew").map(skew -> skew.number(0, 4)).orElse(USUAL_SITE_SKEW),
        block.find("link_mbps").map(r -> Range.read(r, 0.1, 1_000_000)).orElse(new Range(25, 200)),
        block.find("rtt_ms").map(r -> Range.read(r, 0, 1_000)).orElse(new Range(20, 20)),
        block
            .find("heads")
            .map(heads -> heads.choice(Temperament.class))
            .orElse(Temperament.CONCERT),
        videos,
        new Fireworks(kinds, false),
        integer(block, "history", 0, MAX_HISTORY, 30),
        new Fireworks(kinds, mirrored));
  }

  private static List<FireworkKind> fireworkKinds(YamlValue block) {
    boolean shown = block.find("fireworks").map(YamlValue::flag).orElse(true);
    if (block.find("firework_kinds").isEmpty()) {
      return (shown ? Fireworks.SHOWN : Fireworks.NONE).kinds();
    }
    YamlValue kinds = block.get("firework_kinds");
    if (!shown || kinds.items().isEmpty()) {
      throw kinds.error("'firework_kinds' needs at least one kind, and 'fireworks: true'");
    }
    return kinds.items().stream().map(kind -> kind.choice(FireworkKind.class)).toList();
  }

  OptionalInt coresOf(int site) {
    int cores = siteCores.isEmpty() ? 0 : siteCores.get(site % siteCores.size());
    return cores == 0 ? OptionalInt.empty() : OptionalInt.of(cores);
  }

  private static List<Double> largestLinksMbps(YamlValue block, int sites) {
    List<YamlValue> rates = block.items("largest_links_mbps");
    if (rates.size() > sites) {
      throw block.get("largest_links_mbps").error("there are only " + sites + " sites");
    }
    return rates.stream().map(rate -> rate.number(1, 1_000_000)).toList();
  }

  private static List<Integer> siteCores(YamlValue block, int sites) {
    return forEachSite(block, "site_cores", sites).stream()
        .map(n -> n.integer(0, ScenarioReader.MAX_CORES))
        .toList();
  }

  /** One count for all the sites, with or without brackets, or one for each, or none. */
  static List<YamlValue> forEachSite(YamlValue block, String key, int sites) {
    List<YamlValue> counts = block.find(key).map(YamlValue::oneOrMore).orElse(List.of());
    if (counts.size() > 1 && counts.size() != sites) {
      throw block.get(key).error("give one count, or one for each of the " + sites + " sites");
    }
    return counts;
  }

  private static List<Integer> siteViewers(YamlValue block) {
    List<Integer> counts =
        block.items("site_viewers").stream().map(n -> n.integer(0, MAX_VIEWERS)).toList();
    if (block.find("site_viewers").isPresent()) {
      long sum = counts.stream().mapToLong(Integer::longValue).sum();
      if (block.find("viewers").isPresent() || block.find("sites").isPresent()) {
        throw block.get("site_viewers").error("'site_viewers' replaces 'viewers' and 'sites'");
      }
      if (sum < 1 || sum > MAX_VIEWERS || counts.size() > MAX_SITES) {
        throw block
            .get("site_viewers")
            .error("give 1 to %d viewers on up to %d sites".formatted(MAX_VIEWERS, MAX_SITES));
      }
    }
    return counts;
  }

  private static int integer(YamlValue block, String key, int min, int max, int otherwise) {
    return block.find(key).map(value -> value.integer(min, max)).orElse(otherwise);
  }
}
