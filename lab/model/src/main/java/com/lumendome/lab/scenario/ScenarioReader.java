package com.lumendome.lab.scenario;

import com.lumendome.config.ClusterFile;
import com.lumendome.config.Member;
import com.lumendome.config.SiteMachines;
import com.lumendome.config.SitePlace;
import com.lumendome.config.SiteSpec;
import com.lumendome.config.SteeringMode;
import com.lumendome.config.YamlValue;
import com.lumendome.lab.heads.TraceFiles;
import com.lumendome.lab.heads.TraceSource;
import com.lumendome.lab.scenario.Scenario.Backend;
import com.lumendome.lab.scenario.Scenario.Cache;
import com.lumendome.lab.scenario.Scenario.Show;
import com.lumendome.lab.scenario.Scenario.Site;
import com.lumendome.lab.scenario.Scenario.Viewer;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.lumendome.media.Manifest;
import com.lumendome.packager.VideoShow;
import com.lumendome.state.catalogue.Showing;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Reads a scenario file and its viewers file. Trace files are found but not opened. */
public final class ScenarioReader {
  static final long MAX_LINK_MBPS = 1_000_000;
  static final int MAX_CORES = 1_024;

  private static final int MAX_GROUPS = 100;
  private static final int MAX_BUCKET_SERVERS = 64;

  /** Its lobby must be open when the run starts. */
  private static final int LATEST_SHOWING_S = Showing.MAX_LOBBY_S;

  private ScenarioReader() {}

  public static Scenario read(Path file) {
    return read(file, 0, null);
  }

  /**
   * Reads a variation.
   *
   * @param laterSeed is added to the file's seed
   * @param cluster gives the sites, and the groups and the steering unless the file does
   */
  public static Scenario read(Path file, int laterSeed, @Nullable ClusterFile cluster) {
    YamlValue root = YamlValue.read(file);
    root.only(
        "name",
        "seed",
        "duration_s",
        "byte_scale",
        "steering",
        "routed",
        "ticket_us",
        "bucket_servers",
        "bucket_cache",
        "bucket_private",
        "headset",
        "shows",
        "sites",
        "viewers",
        "generate",
        "faults",
        "registrar_groups",
        "trace_groups",
        "origin_rtt_ms",
        "origin_mbps",
        "origin_mbps_stated",
        "cache");
    Path folder = Objects.requireNonNull(file.toAbsolutePath().getParent());
    String name = root.get("name").text();
    long seed = seed(root) + laterSeed;
    long durationUs = Math.round(positive(root.get("duration_s"), Manifest.MAX_SEGMENTS) * 1e6);
    double byteScale = root.find("byte_scale").map(scale -> scale.number(1e-4, 1)).orElse(1.0);
    Backend backend =
        new Backend(
            groups(
                root, "registrar_groups", cluster == null ? 1 : cluster.registrarGroups().size()),
            groups(root, "trace_groups", cluster == null ? 1 : cluster.traceGroups().size()),
            root.find("cache").map(ScenarioReader::cache).orElse(Cache.DEFAULT),
            OriginLink.read(root),
            root.find("routed").map(YamlValue::flag).orElse(false),
            root.find("bucket_servers")
                .map(count -> count.integer(0, MAX_BUCKET_SERVERS))
                .orElse(0),
            root.find("bucket_cache").map(YamlValue::flag).orElse(false),
            root.find("bucket_private").map(YamlValue::flag).orElse(false),
            root.find("ticket_us").map(us -> us.integer(1, 1_000_000)));
    if (backend.bucketPrivate() && (backend.bucketServers() != 1 || backend.bucketCache())) {
      throw root.get("bucket_private").error("it needs 'bucket_servers: 1', and no cache");
    }
    if (backend.bucketCache() && backend.bucketServers() != 1) {
      throw root.get("bucket_cache").error("a cache needs 'bucket_servers: 1'");
    }
    List<SiteSpec> deployed = cluster == null ? List.of() : deployed(root, cluster, backend);
    Optional<Generator> made = generator(root, seed, durationUs, deployed);
    List<Show> shows =
        made.map(Generator::shows).orElseGet(() -> shows(root.get("shows"), folder, durationUs));
    for (Show show : shows) {
      if (show.video() != null && byteScale < 1 && !show.realSize()) {
        throw root.get("byte_scale")
            .error(
                "the video of '"
                    + show.id()
                    + "' cannot be scaled; leave 'byte_scale' out, or give the show and its sites 'real_size'");
      }
    }
    List<Site> sites =
        made.map(Generator::sites)
            .orElseGet(
                () -> deployed.isEmpty() ? sites(root.get("sites"), backend) : asTheyAre(deployed));
    MachineSpread spread = new MachineSpread(sites);
    List<Fault> faults =
        root.find("faults")
            .map(list -> new FaultList(durationUs, spread.machines(), backend).read(list))
            .orElse(List.of());
    List<Viewer> viewers =
        made.isPresent()
            ? made.get().viewers()
            : new ViewersFile(folder, durationUs, shows, sites)
                .read(resolve(folder, root.get("viewers").text()));
    return new Scenario(
            name,
            seed,
            durationUs,
            byteScale,
            shows,
            spread.machines(),
            viewers.stream().map(spread::atMachine).toList(),
            faults,
            backend)
        .seenThrough(root.find("headset").map(Headset::read).orElse(Headset.STANDARD))
        .steered(cluster == null ? null : cluster.settings().steering())
        .steered(root.find("steering").map(mode -> mode.choice(SteeringMode.class)).orElse(null));
  }

  private static Optional<Generator> generator(
      YamlValue root, long seed, long durationUs, List<SiteSpec> deployed) {
    Optional<YamlValue> block = root.find("generate");
    for (String key : List.of("shows", "sites", "viewers")) {
      if (block.isPresent() && root.find(key).isPresent()) {
        throw root.get(key).error("give '" + key + "' or 'generate', not both");
      }
    }
    return block.map(recipe -> new Generator(recipe, seed, durationUs, deployed));
  }

  private static List<SiteSpec> deployed(YamlValue root, ClusterFile cluster, Backend backend) {
    if (root.find("sites").isPresent()) {
      throw root.get("sites").error("'sites' does not go with --cluster, which has the sites");
    }
    for (SiteSpec site : cluster.sites()) {
      if (backend.nodes().contains(site.id())) {
        throw new BadInputException(
            "the cluster's site '" + site.id() + "' has the name of a simulated backend node");
      }
    }
    return cluster.wholeSites();
  }

  private static List<Site> asTheyAre(List<SiteSpec> deployed) {
    return deployed.stream()
        .map(spec -> Site.of(spec, OptionalInt.empty(), Site.USUAL_QUEUE_US, 1, Map.of()))
        .toList();
  }

  /** A path may have been written on Windows. */
  static Path resolve(Path folder, String path) {
    return folder.resolve(path.replace('\\', '/')).normalize();
  }

  static double positive(YamlValue value, long max) {
    return value.number(0.001, (double) max);
  }

  private static long seed(YamlValue map) {
    return map.get("seed").integer(Integer.MIN_VALUE, Integer.MAX_VALUE);
  }

  private static int groups(YamlValue root, String key, int otherwise) {
    return root.find(key).map(count -> count.integer(1, MAX_GROUPS)).orElse(otherwise);
  }

  private static Cache cache(YamlValue cache) {
    cache.only("memory_mb", "disk_mb", "warm", "mirrored", "kept", "pool_seconds");
    boolean mirrored = cache.find("mirrored").map(YamlValue::flag).orElse(false);
    boolean kept = cache.find("kept").map(YamlValue::flag).orElse(false);
    if (kept && !mirrored) {
      throw cache.get("kept").error("'kept' needs 'mirrored', since a site mirrors first");
    }
    return new Cache(
        cache.find("memory_mb").map(mb -> mb.integer(16, 1 << 20)),
        cache.find("disk_mb").map(mb -> mb.integer(0, 1 << 29)),
        cache.find("warm").map(YamlValue::flag).orElse(false),
        mirrored,
        kept,
        cache.find("pool_seconds").map(seconds -> seconds.integer(64, Manifest.MAX_SEGMENTS)));
  }

  private static List<Show> shows(YamlValue list, Path folder, long durationUs) {
    List<Show> shows = new ArrayList<>();
    Set<String> ids = new HashSet<>();
    for (YamlValue show : list.items()) {
      show.only(
          "id",
          "seconds",
          "seed",
          "video",
          "codec",
          "tiles",
          "history",
          "real_size",
          "showing_at_s");
      YamlValue id = show.get("id");
      if (!ids.add(id.text())) {
        throw id.error("there is already a show '" + id.text() + "'");
      }
      id.as(title -> new Manifest(title, 1, 1, Digest.of(new byte[0]))); // checks the title
      Optional<Film> video = Film.read(show);
      if (video.isPresent() && show.find("seed").isPresent()) {
        throw show.get("seed").error("'seed' is for synthetic shows, and does not go with 'video'");
      }
      shows.add(
          new Show(
              id.text(),
              video.isPresent() && show.find("seconds").isEmpty()
                  ? videoSeconds(id.text(), video.get())
                  : show.get("seconds").integer(1, Manifest.MAX_SEGMENTS),
              video.isPresent() ? 0 : seed(show),
              show.find("history").map(path -> history(path, folder)).orElse(List.of()),
              realSize(show),
              video.orElse(null),
              show.find("showing_at_s").map(at -> showingAtUs(at, durationUs))));
    }
    return shows;
  }

  private static int videoSeconds(String title, Film film) {
    try {
      return new VideoShow(title, film.file(), _ -> {}).seconds();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static List<TraceSource> history(YamlValue value, Path folder) {
    Path history = resolve(folder, value.text());
    List<Path> files = Files.isDirectory(history) ? TraceFiles.list(history) : List.of();
    if (files.isEmpty()) {
      throw value.error(history + " is not a folder of .csv trace files");
    }
    return files.stream().<TraceSource>map(TraceSource.File::new).toList();
  }

  private static List<Site> sites(YamlValue list, Backend backend) {
    Map<String, YamlValue> byId = new HashMap<>();
    for (YamlValue site : list.items()) {
      site.only(
          "id",
          "link_mbps",
          "neighbors",
          "region",
          "location",
          "fill_mbps",
          "real_size",
          "edges",
          "cores",
          "queue_ms",
          "network_share",
          "detour_ms");
      YamlValue id = site.get("id");
      if (backend.nodes().contains(id.text())
          || backend.stores().contains(id.text())
          || byId.put(id.as(Member::checkId), site) != null) {
        throw id.error("there is already a node '" + id.text() + "'");
      }
    }
    return list.items().stream().map(site -> site(site, byId)).toList();
  }

  private static Site site(YamlValue site, Map<String, YamlValue> byId) {
    String id = site.get("id").text();
    List<String> neighbors = new ArrayList<>();
    for (YamlValue neighbor : site.items("neighbors")) {
      String name = neighbor.text();
      YamlValue other = byId.get(name);
      if (other == null || name.equals(id)) {
        throw neighbor.error("'" + name + "' is not another site of the scenario");
      }
      if (neighbors.contains(name)) {
        throw neighbor.error("'" + name + "' is listed twice");
      }
      if (realSize(other) != realSize(site)) {
        throw neighbor.error("'" + name + "' is a neighbor, so it needs the same real_size");
      }
      neighbors.add(name);
    }
    return new Site(
        id,
        positive(site.get("link_mbps"), MAX_LINK_MBPS),
        List.copyOf(neighbors),
        MachineSpread.withEdges(
            SitePlace.read(site), id, site.find("edges").map(ScenarioReader::edges).orElse(1)),
        realSize(site),
        site.find("cores").stream().mapToInt(n -> n.integer(1, MAX_CORES)).findAny(),
        queueUs(site),
        networkShare(site),
        detoursUs(site, neighbors),
        Optional.empty());
  }

  private static Map<String, Long> detoursUs(YamlValue site, List<String> neighbors) {
    Map<String, Long> detoursUs = new TreeMap<>();
    Optional<YamlValue> given = site.find("detour_ms");
    given.ifPresent(map -> map.only(neighbors.toArray(String[]::new)));
    for (String neighbor : neighbors) {
      given
          .flatMap(map -> map.find(neighbor))
          .ifPresent(ms -> detoursUs.put(neighbor, detourUs(ms)));
    }
    return detoursUs;
  }

  static long showingAtUs(YamlValue seconds, long durationUs) {
    return Math.round(seconds.number(0, Math.min(durationUs / 1e6, LATEST_SHOWING_S)) * 1e3)
        * 1_000;
  }

  static int edges(YamlValue count) {
    return count.integer(1, SiteMachines.MAX);
  }

  static long detourUs(YamlValue ms) {
    return Math.round(ms.number(0, 1_000) * 1e3);
  }

  static long queueUs(YamlValue siteOrRecipe) {
    return siteOrRecipe
        .find("queue_ms")
        .map(ms -> Math.round(ms.number(1, 2_000) * 1e3))
        .orElse(Site.USUAL_QUEUE_US);
  }

  static double networkShare(YamlValue siteOrRecipe) {
    return siteOrRecipe.find("network_share").map(share -> share.number(0.01, 1)).orElse(1.0);
  }

  private static boolean realSize(YamlValue showOrSite) {
    return showOrSite.find("real_size").map(YamlValue::flag).orElse(false);
  }
}
