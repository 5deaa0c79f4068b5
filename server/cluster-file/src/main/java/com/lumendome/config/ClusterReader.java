package com.lumendome.config;

import static com.lumendome.config.ClusterFile.GROUP_SIZE;

import com.lumendome.host.files.AtomicFiles;
import com.lumendome.media.BadInputException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/** Turns a cluster file into a {@link ClusterFile}, or says on which line it is wrong. */
final class ClusterReader {
  private static final int MOST_CACHE_FOLDERS = 32;
  private static final String[] EDGE_KEYS = {
    "id",
    "address",
    "listen",
    "data",
    "viewer_address",
    "viewer_listen",
    "cache_memory_mb",
    "cache_disk_mb",
    "cache_folders"
  };
  private static final String[] SITE_KEYS = {
    "id",
    "edges",
    "link_mbps",
    "real_size",
    "capacity",
    "max_guests",
    "neighbors",
    "region",
    "location",
    "fill_mbps",
    "cache_memory_mb",
    "cache_disk_mb"
  };

  private final Settings settings;
  private final Function<YamlValue, Path> nodePaths;
  private final Set<String> ids = new HashSet<>();
  private final Map<Address, String> addressOwners = new HashMap<>();

  /** The machine's own file, while a map from elsewhere is read: its nodes and edges by id. */
  private final Map<String, Member> ownNodes = new HashMap<>();

  private final Map<String, SiteSpec> ownEdges = new HashMap<>();

  private ClusterReader(Settings settings, Function<YamlValue, Path> nodePaths) {
    this.settings = settings;
    this.nodePaths = nodePaths;
  }

  static ClusterFile withMap(ClusterFile own, MapEdition edition, Path file) {
    ClusterReader reader = new ClusterReader(own.settings(), YamlValue::path);
    own.sites().forEach(edge -> reader.ownEdges.put(edge.id(), edge));
    own.members().forEach(node -> reader.ownNodes.put(node.id(), node));
    return reader.replaceMap(own, edition, file);
  }

  static ClusterFile withMapAsWritten(ClusterFile own, MapEdition edition, Path file) {
    return new ClusterReader(own.settings(), YamlValue::pathAsWritten)
        .replaceMap(own, edition, file);
  }

  /** Reads a file again, leaving its nodes' folders as they are written. */
  static ClusterFile asWritten(ClusterFile read, YamlValue root) {
    return new ClusterReader(read.settings(), YamlValue::pathAsWritten).cluster(root);
  }

  private ClusterFile replaceMap(ClusterFile own, MapEdition edition, Path file) {
    YamlValue map = YamlValue.parse(edition.yaml(), "the cluster's map " + edition.version(), file);
    // A map of release 0.6.1 has no groups.
    boolean hasGroups = map.find("registrar_groups").isPresent();
    List<List<Member>> registrars =
        hasGroups ? registrars(own, some(map, "registrar_groups")) : taken(own.registrarGroups());
    List<List<Member>> traces =
        hasGroups ? groups(some(map, "trace_groups"), Role.TRACES) : taken(own.traceGroups());
    return new ClusterFile(
        settings,
        some(map, "origins").stream().map(this::origin).toList(),
        registrars,
        traces,
        sites(map.items("sites")),
        edition.version());
  }

  /**
   * The first group holds the log, and so is found by the file, even when the log is down. A file
   * that has moved the log to other registrars speaks for all groups until it is applied.
   */
  private List<List<Member>> registrars(ClusterFile own, List<YamlValue> entries) {
    List<String> first = own.registrarIds().getFirst();
    if (!entries.getFirst().items("members").stream()
        .allMatch(entry -> first.contains(entry.get("id").text()))) {
      return taken(own.registrarGroups());
    }
    return Stream.concat(
            taken(own.registrarGroups().subList(0, 1)).stream(),
            groups(entries.subList(1, entries.size()), Role.REGISTRAR).stream())
        .toList();
  }

  /** Keeps these nodes' ids and addresses from being given again. */
  private List<List<Member>> taken(List<List<Member>> groups) {
    for (Member node : groups.stream().flatMap(List::stream).toList()) {
      ids.add(node.id());
      addressOwners.put(node.address().canonical(), node.id());
    }
    return groups;
  }

  static ClusterFile read(Path file) {
    return read(YamlValue.read(file), file);
  }

  static ClusterFile read(YamlValue root, Path file) {
    root.only(
        "keys",
        "data",
        "shows",
        "show_urls",
        "s3",
        "security",
        "byte_scale",
        "lease_ms",
        "ticket_life_s",
        "keep_traces_days",
        "crowd_map_viewers",
        "steering",
        "address_ranges",
        "plain_url",
        "map_version",
        "origins",
        "registrar_groups",
        "trace_groups",
        "sites");
    Settings defaults = Settings.defaults(AtomicFiles.folderOf(file));
    return new ClusterReader(settings(root, defaults), YamlValue::typedPath).cluster(root);
  }

  private static Settings settings(YamlValue root, Settings usual) {
    return new Settings(
        root.find("keys").map(YamlValue::typedPath).orElse(usual.keys()),
        root.find("data").map(YamlValue::typedPath).orElse(usual.data()),
        root.find("shows").map(YamlValue::typedPath).orElse(usual.shows()),
        root.find("security").map(v -> v.choice(Security.class)).orElse(usual.security()),
        root.find("byte_scale")
            .map(v -> v.number(Settings.MIN_BYTE_SCALE, 1))
            .orElse(usual.byteScale()),
        root.find("lease_ms")
            .map(v -> v.integer(Settings.MIN_LEASE_MS, Settings.MAX_LEASE_MS))
            .orElse(usual.leaseMs()),
        root.find("ticket_life_s")
            .map(v -> v.integer(Settings.MIN_TICKET_LIFE_S, Settings.MAX_TICKET_LIFE_S))
            .orElse(usual.ticketLifeS()),
        root.find("crowd_map_viewers").map(YamlValue::text).orElse(usual.crowdMapViewers()),
        root.find("steering").map(v -> v.choice(SteeringMode.class)).orElse(usual.steering()),
        StoreSpec.read(root),
        root.find("keep_traces_days")
            .map(v -> Duration.ofMillis(Math.round(v.number(0.0001, 36_500) * Settings.DAY_MS))),
        root.find("address_ranges").map(YamlValue::typedPath),
        root.find("plain_url").map(url -> url.as(ClusterReader::baseUrl)));
  }

  private static String baseUrl(String text) {
    if (!text.matches("https?://[^/?#\\s]+[^?#\\s]*")) {
      throw new BadInputException("it must be an address such as https://cdn.example.com");
    }
    return text.replaceFirst("/+$", "");
  }

  private ClusterFile cluster(YamlValue root) {
    List<Member> origins = some(root, "origins").stream().map(this::origin).toList();
    List<List<Member>> registrars = groups(some(root, "registrar_groups"), Role.REGISTRAR);
    List<List<Member>> traces = groups(some(root, "trace_groups"), Role.TRACES);
    List<SiteSpec> sites = sites(root.items("sites"));
    int mapVersion =
        root.find("map_version").map(v -> v.integer(0, MapEdition.MAX_VERSION)).orElse(0);
    return new ClusterFile(settings, origins, registrars, traces, sites, mapVersion);
  }

  private static List<YamlValue> some(YamlValue parent, String key) {
    List<YamlValue> items = parent.get(key).items();
    if (items.isEmpty()) {
      throw parent.get(key).error(key + " needs at least one entry");
    }
    return items;
  }

  private List<List<Member>> groups(List<YamlValue> entries, Role role) {
    List<List<Member>> groups = new ArrayList<>();
    for (YamlValue entry : entries) {
      List<Member> group =
          members(
              (role == Role.TRACES ? entry.only("members", "sealed") : entry.only("members"))
                  .items("members"),
              role);
      if (group.size() != GROUP_SIZE) {
        throw entry.error("a group has " + GROUP_SIZE + " members, not " + group.size());
      }
      boolean sealed = entry.find("sealed").map(YamlValue::flag).orElse(false);
      groups.add(sealed ? group.stream().map(Member::asSealed).toList() : group);
    }
    if (role == Role.TRACES && groups.stream().allMatch(group -> group.getFirst().sealed())) {
      throw entries
          .getLast()
          .error("one trace group must stay open for uploads, so add another first");
    }
    return List.copyOf(groups);
  }

  private List<Member> members(List<YamlValue> entries, Role role) {
    return entries.stream()
        .map(
            entry ->
                member(entry.only("id", "address", "listen", "data", "region"), role)
                    .in(SitePlace.readRegion(entry)))
        .toList();
  }

  private Member origin(YamlValue entry) {
    Member origin =
        member(entry.only("id", "address", "listen", "data", "region", "link_mbps"), Role.ORIGIN)
            .in(SitePlace.readRegion(entry));
    return entry
        .find("link_mbps")
        .map(mbps -> origin.withLinkMbps(mbps.number(0.1, 1e6)))
        .orElse(origin);
  }

  private Member member(YamlValue entry, Role role) {
    String id = entry.get("id").as(Member::checkId);
    if (!ids.add(id)) {
      throw entry.get("id").error("two nodes have the id '" + id + "'");
    }
    Address address = advertised(entry.get("address"), id);
    Member own = ownNodes.get(id);
    if (own != null) {
      return new Member(
          id, role, address, stated(own.listen(), own.address()).orElse(address), own.data());
    }
    Address listen = entry.find("listen").map(this::address).orElse(address);
    return new Member(id, role, address, listen, entry.find("data").map(nodePaths).orElse(null));
  }

  private static Optional<Address> stated(Address listen, Address address) {
    return listen.equals(address) ? Optional.empty() : Optional.of(listen);
  }

  private static SiteMachines machines(YamlValue entry) {
    String site = entry.get("id").as(Member::checkId);
    if (entry.find("edges").isEmpty()) {
      return SiteMachines.alone(site);
    }
    List<String> ids = some(entry, "edges").stream().map(edge -> edge.get("id").text()).toList();
    if (ids.size() > SiteMachines.MAX) {
      throw entry.get("edges").error("a site has at most " + SiteMachines.MAX + " edges");
    }
    return new SiteMachines(site, ids);
  }

  private List<SiteSpec> sites(List<YamlValue> entries) {
    Map<String, SiteMachines> bySite = new HashMap<>();
    entries.forEach(entry -> bySite.put(entry.get("id").text(), machines(entry)));
    List<SiteSpec> edges = new ArrayList<>();
    for (YamlValue entry : entries) {
      SiteMachines machines = machines(entry);
      if (entry.find("edges").isEmpty()) {
        entry.only(
            Stream.of(EDGE_KEYS, SITE_KEYS).flatMap(Stream::of).distinct().toArray(String[]::new));
        edges.add(edge(entry, entry, SitePlace.read(entry), bySite));
        continue;
      }
      SitePlace place = SitePlace.read(entry.only(SITE_KEYS)).on(machines);
      if (!machines.ids().contains(machines.site()) && !ids.add(machines.site())) {
        throw entry.get("id").error("a node or another site has the id '" + machines.site() + "'");
      }
      for (YamlValue edge : entry.items("edges")) {
        edges.add(edge(entry, edge.only(EDGE_KEYS), place, bySite));
      }
    }
    return List.copyOf(edges);
  }

  private static List<SiteMachines> neighbors(YamlValue entry, Map<String, SiteMachines> bySite) {
    List<SiteMachines> neighbors = new ArrayList<>();
    for (YamlValue item : entry.items("neighbors")) {
      SiteMachines neighbor = bySite.get(item.text());
      if (neighbor == null) {
        throw item.error("neighbor '" + item.text() + "' is not a site");
      }
      if (item.text().equals(entry.get("id").text()) || neighbors.contains(neighbor)) {
        throw item.error("neighbor '" + item.text() + "' is the site itself, or is given twice");
      }
      neighbors.add(neighbor);
    }
    return neighbors;
  }

  /** Takes the site's entry and the machine's, which are the same if it lists no edges. */
  private SiteSpec edge(
      YamlValue entry, YamlValue edge, SitePlace place, Map<String, SiteMachines> bySite) {
    Member member = member(edge, Role.EDGE);
    Address viewerAddress = advertised(edge.get("viewer_address"), member.id());
    List<String> neighbors =
        place.machinesWith(member.id()).neighborsOf(member.id(), neighbors(entry, bySite).stream());
    SiteSpec own = ownEdges.get(member.id());
    Optional<Address> viewerListen =
        own == null
            ? edge.find("viewer_listen").map(this::address)
            : stated(own.viewerListen(), own.viewerAddress());
    return new SiteSpec(
        member,
        viewerAddress,
        viewerListen.orElse(viewerAddress),
        entry.get("link_mbps").number(0.001, 1_000_000),
        entry.find("real_size").map(YamlValue::flag).orElse(false),
        entry
            .find("capacity")
            .map(v -> OptionalInt.of(v.integer(1, 200_000)))
            .orElse(OptionalInt.empty()),
        entry.find("max_guests").stream().mapToInt(v -> v.integer(0, 200_000)).findAny(),
        neighbors,
        place,
        edge.find("cache_memory_mb")
            .or(() -> entry.find("cache_memory_mb"))
            .map(v -> v.integer(1, 4_000_000))
            .orElse(SiteSpec.DEFAULT_CACHE_MEMORY_MB),
        edge.find("cache_disk_mb")
            .or(() -> entry.find("cache_disk_mb"))
            .map(v -> v.integer(0, 1_000_000_000))
            .orElse(SiteSpec.DEFAULT_CACHE_DISK_MB),
        own == null ? cacheFolders(edge) : own.cacheFolders());
  }

  private List<Path> cacheFolders(YamlValue edge) {
    List<Path> folders = new ArrayList<>();
    for (YamlValue item : edge.items("cache_folders")) {
      Path folder = nodePaths.apply(item);
      if (folders.contains(folder) || folders.size() == MOST_CACHE_FOLDERS) {
        throw item.error("an edge takes up to " + MOST_CACHE_FOLDERS + " cache folders, each once");
      }
      folders.add(folder);
    }
    return folders;
  }

  private Address advertised(YamlValue value, String id) {
    Address address = address(value);
    if (address.literal().filter(InetAddress::isAnyLocalAddress).isPresent()) {
      throw value.error("nobody can connect to " + address + "; it belongs under listen");
    }
    String owner = addressOwners.putIfAbsent(address.canonical(), id);
    if (owner != null) {
      throw value.error(address + " is already an address of " + owner);
    }
    return address;
  }

  private Address address(YamlValue value) {
    Address address = value.as(Address::parse);
    if (settings.security() == Security.PLAIN && !address.isLoopback()) {
      throw value.error(address + " is not on loopback, so it needs 'security: tls'");
    }
    return address;
  }
}
