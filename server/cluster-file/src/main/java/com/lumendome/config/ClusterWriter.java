package com.lumendome.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.host.TypedInput;
import com.lumendome.host.files.AtomicFiles;
import com.lumendome.media.Digest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.snakeyaml.engine.v2.api.Dump;
import org.snakeyaml.engine.v2.api.DumpSettings;

/** Writes a cluster file for programs that make one. */
final class ClusterWriter {
  /** Those that may well differ from machine to machine. */
  static final Set<String> LOCAL_KEYS =
      Set.of(
          "keys",
          "data",
          "shows",
          "address_ranges",
          "map_version",
          "listen",
          "viewer_listen",
          "cache_folders");

  private static final int DIGEST_CHARS = 8;

  /** Null if paths are written as they are. */
  private final @Nullable Path folder;

  private ClusterWriter(@Nullable Path folder) {
    this.folder = folder;
  }

  static void write(ClusterFile cluster, Path file) throws IOException {
    String yaml = yaml(new ClusterWriter(AtomicFiles.folderOf(file)).root(cluster));
    AtomicFiles.write(file, yaml.getBytes(UTF_8));
  }

  static String yaml(Object value) {
    return new Dump(DumpSettings.builder().setDereferenceAliases(true).build()).dumpToString(value);
  }

  /** The keys that make the map, with their entries. */
  static Map<String, List<Map<String, Object>>> mapOf(ClusterFile cluster) {
    return new ClusterWriter(null).map(cluster);
  }

  static String digest(ClusterFile cluster) {
    return digestOf(new ClusterWriter(null).root(cluster));
  }

  static String mapDigest(ClusterFile cluster) {
    Map<String, List<Map<String, Object>>> map = mapOf(cluster);
    // Each machine has the first group from its own file.
    map.computeIfPresent("registrar_groups", (_, groups) -> groups.subList(1, groups.size()));
    return digestOf(map);
  }

  private static String digestOf(Object value) {
    Object shared = withoutLocalKeys(value);
    return Digest.of(shared.toString().getBytes(UTF_8)).toString().substring(0, DIGEST_CHARS);
  }

  private static Object withoutLocalKeys(Object value) {
    return switch (value) {
      case Map<?, ?> map ->
          map.entrySet().stream()
              .filter(entry -> !LOCAL_KEYS.contains(String.valueOf(entry.getKey())))
              .map(entry -> List.of(entry.getKey(), withoutLocalKeys(entry.getValue())))
              .toList();
      case List<?> list -> list.stream().map(ClusterWriter::withoutLocalKeys).toList();
      default -> value;
    };
  }

  private Map<String, Object> root(ClusterFile cluster) {
    Settings settings = cluster.settings();
    Map<String, Object> root = new LinkedHashMap<>();
    root.put("keys", path(settings.keys()));
    root.put("data", path(settings.data()));
    root.put("shows", path(settings.shows()));
    settings.store().write(root);
    root.put("security", settings.security().name().toLowerCase(Locale.ROOT));
    root.put("byte_scale", settings.byteScale());
    root.put("lease_ms", settings.leaseMs());
    root.put("ticket_life_s", settings.ticketLifeS());
    root.put("crowd_map_viewers", settings.crowdMapViewers());
    if (settings.steering() != SteeringMode.PRICE) {
      root.put("steering", settings.steering().name().toLowerCase(Locale.ROOT));
    }
    settings
        .keepTraces()
        .ifPresent(keep -> root.put("keep_traces_days", keep.toMillis() / Settings.DAY_MS));
    settings.addressRanges().ifPresent(file -> root.put("address_ranges", path(file)));
    settings.plainUrl().ifPresent(url -> root.put("plain_url", url));
    if (cluster.mapVersion() > 0) {
      root.put("map_version", cluster.mapVersion());
    }
    root.put("origins", members(cluster.origins()));
    root.put("registrar_groups", groups(cluster.registrarGroups()));
    root.put("trace_groups", groups(cluster.traceGroups()));
    root.put("sites", sites(cluster));
    return root;
  }

  private Map<String, List<Map<String, Object>>> map(ClusterFile cluster) {
    return new TreeMap<>(
        Map.of(
            "origins",
            members(cluster.origins()),
            "registrar_groups",
            groups(cluster.registrarGroups()),
            "trace_groups",
            groups(cluster.traceGroups()),
            "sites",
            sites(cluster)));
  }

  private List<Map<String, Object>> sites(ClusterFile cluster) {
    return cluster.wholeSites().stream().map(site -> site(site, cluster)).toList();
  }

  private List<Map<String, Object>> groups(List<List<Member>> groups) {
    return groups.stream().map(this::group).toList();
  }

  private Map<String, Object> group(List<Member> members) {
    Map<String, Object> entry = new LinkedHashMap<>(Map.of("members", members(members)));
    if (members.stream().anyMatch(Member::sealed)) {
      entry.put("sealed", true);
    }
    return entry;
  }

  private List<Map<String, Object>> members(List<Member> members) {
    return members.stream().map(this::member).toList();
  }

  private Map<String, Object> member(Member member) {
    Map<String, Object> entry = new LinkedHashMap<>();
    entry.put("id", member.id());
    entry.put("address", member.address().toString());
    if (!member.listen().equals(member.address())) {
      entry.put("listen", member.listen().toString());
    }
    if (member.data() != null) {
      entry.put("data", path(member.data()));
    }
    if (Double.isFinite(member.linkMbps())) {
      entry.put("link_mbps", member.linkMbps());
    }
    member.region().ifPresent(region -> entry.put("region", region));
    return entry;
  }

  private Map<String, Object> addresses(SiteSpec edge) {
    Map<String, Object> entry = member(edge.member());
    entry.put("viewer_address", edge.viewerAddress().toString());
    if (!edge.viewerListen().equals(edge.viewerAddress())) {
      entry.put("viewer_listen", edge.viewerListen().toString());
    }
    return entry;
  }

  private Map<String, Object> site(SiteSpec site, ClusterFile cluster) {
    boolean listsEdges = site.place().edges().isPresent();
    Map<String, Object> entry =
        listsEdges
            ? new LinkedHashMap<>(Map.of("id", site.id()))
            : addresses(cluster.site(site.id()));
    entry.put("link_mbps", site.linkMbps());
    if (site.realSize()) {
      entry.put("real_size", true);
    }
    site.capacity().ifPresent(viewers -> entry.put("capacity", viewers));
    site.maxGuests().ifPresent(guests -> entry.put("max_guests", guests));
    entry.put("neighbors", site.neighbors().stream().toList());
    site.place().region().ifPresent(region -> entry.put("region", region));
    site.place().location().ifPresent(location -> entry.put("location", location.asList()));
    site.place().fillMbps().ifPresent(mbps -> entry.put("fill_mbps", mbps));
    if (!listsEdges) {
      return withCache(entry, site);
    }
    entry.put(
        "edges",
        site.machines().ids().stream()
            .map(cluster::site)
            .map(edge -> withCache(addresses(edge), edge))
            .toList());
    return entry;
  }

  private Map<String, Object> withCache(Map<String, Object> entry, SiteSpec site) {
    entry.put("cache_memory_mb", site.cacheMemoryMb());
    entry.put("cache_disk_mb", site.cacheDiskMb());
    if (!site.cacheFolders().isEmpty()) {
      entry.put("cache_folders", site.cacheFolders().stream().map(this::path).toList());
    }
    return entry;
  }

  /** Relative if it lies under the file's folder, so that the folder can be moved. */
  private String path(Path path) {
    if (folder == null) {
      return typed(path);
    }
    Path absolute = path.toAbsolutePath().normalize();
    return typed(absolute.startsWith(folder) ? folder.relativize(absolute) : absolute);
  }

  /** A reader refuses an empty path, and one that looks as if a shell should expand it. */
  private static String typed(Path path) {
    String text = path.toString();
    return text.isEmpty() || TypedInput.isForShell(text) ? "./" + text : text;
  }
}
