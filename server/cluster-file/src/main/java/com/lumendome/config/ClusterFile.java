package com.lumendome.config;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Bitrates;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The one description of a cluster, from which each of its nodes starts. Its nodes are its
 * <em>map</em>. A file's map founds a cluster, and from then on the control log's counts.
 *
 * @param mapVersion of the {@link MapEdition} that the map is. In a file, release 0.6.1 wrote it
 */
public record ClusterFile(
    Settings settings,
    List<Member> origins,
    List<List<Member>> registrarGroups,
    List<List<Member>> traceGroups,
    List<SiteSpec> sites,
    int mapVersion) {
  /** Of registrars, and of trace stores: any two of three have one in common with any other two. */
  public static final int GROUP_SIZE = 3;

  public ClusterFile(
      Settings settings,
      List<Member> origins,
      List<List<Member>> registrarGroups,
      List<List<Member>> traceGroups,
      List<SiteSpec> sites) {
    this(settings, origins, registrarGroups, traceGroups, sites, 0);
  }

  /** Reads and checks a file. Paths in it are relative to its folder. */
  public static ClusterFile read(Path file) {
    return ClusterReader.read(file);
  }

  /** Replaces the file in one step, so that running nodes never see half of it. */
  public void write(Path file) throws IOException {
    ClusterWriter.write(this, file);
  }

  /**
   * Equal for files that say the same, whatever their comments, their layout, and each machine's
   * folders and {@code listen}.
   */
  public String settingsDigest() {
    return ClusterWriter.digest(this);
  }

  /** The same for its map alone. */
  public String mapDigest() {
    return ClusterWriter.mapDigest(this);
  }

  /**
   * This with the edition's map. Against one of release 0.6.1, the file wins if its version is as
   * high, as it did in that release.
   *
   * @param file where this was read
   */
  public ClusterFile under(MapEdition edition, Path file) {
    return edition.version() > mapVersion || edition.isWhole() ? withMap(edition, file) : this;
  }

  /** A machine that this lists keeps its folders and {@code listen}. */
  public ClusterFile withMap(MapEdition edition, Path file) {
    return ClusterReader.withMap(this, edition, file);
  }

  /** With the edition's folders and {@code listen} too, to compare or to write, and not to run. */
  public ClusterFile withMapAsWritten(MapEdition edition, Path file) {
    return ClusterReader.withMapAsWritten(this, edition, file);
  }

  /** With those nodes of {@code other} too whose ids this lacks. It is for making keys. */
  public ClusterFile withNodesOf(ClusterFile other) {
    Set<String> ids = members().stream().map(Member::id).collect(Collectors.toSet());
    Predicate<Member> isNew = node -> !ids.contains(node.id());
    return new ClusterFile(
        settings,
        both(origins, other.origins, isNew),
        both(registrarGroups, other.registrarGroups, group -> group.stream().allMatch(isNew)),
        both(traceGroups, other.traceGroups, group -> group.stream().allMatch(isNew)),
        both(sites, other.sites, site -> isNew.test(site.member())),
        mapVersion);
  }

  private static <T> List<T> both(List<T> own, List<T> other, Predicate<T> isNew) {
    return Stream.concat(own.stream(), other.stream().filter(isNew)).toList();
  }

  public List<Member> members() {
    return Stream.of(
            origins.stream(),
            registrarGroups.stream().flatMap(List::stream),
            traceGroups.stream().flatMap(List::stream),
            sites.stream().map(SiteSpec::member))
        .flatMap(members -> members)
        .toList();
  }

  public Optional<Member> find(String id) {
    return members().stream().filter(member -> member.id().equals(id)).findFirst();
  }

  public Member member(String id) {
    return find(id)
        .orElseThrow(() -> new BadInputException("the cluster file has no node '" + id + "'"));
  }

  public Member member(String id, Role role) {
    Member member = member(id);
    if (member.role() != role) {
      throw new BadInputException(
          id + " has the role " + member.role().command() + ", not " + role.command());
    }
    return member;
  }

  /** What a site's link carries, which is less than the file says in a trial at a small size. */
  public double linkMbpsAt(String site) {
    return site(site).linkMbps() * byteScaleAt(site);
  }

  /** The shows that a site is sized for. */
  public Bitrates bitratesAt(String site) {
    return Bitrates.FULL_SIZE.times(byteScaleAt(site));
  }

  public double byteScaleAt(String site) {
    return site(site).realSize() ? 1 : settings.byteScale();
  }

  public SiteSpec site(String id) {
    return sites.stream()
        .filter(site -> site.id().equals(id))
        .findFirst()
        .orElseThrow(() -> new BadInputException("the cluster file has no site '" + id + "'"));
  }

  /**
   * One entry for each site, where {@link #sites} has one for each machine. It has the site's id,
   * other sites as neighbors, and the addresses and cache of its first machine.
   */
  public List<SiteSpec> wholeSites() {
    Map<String, String> siteOf = new HashMap<>();
    sites.forEach(edge -> siteOf.put(edge.id(), edge.machines().site()));
    return sites.stream()
        .filter(edge -> edge.id().equals(edge.machines().ids().getFirst()))
        .map(
            edge ->
                edge.asWholeSite(
                    edge.neighbors().stream()
                        .map(id -> siteOf.getOrDefault(id, id))
                        .filter(site -> !site.equals(edge.machines().site()))
                        .distinct()
                        .toList()))
        .toList();
  }

  /** The edge that has this id, or else the machines of the site that has it. */
  public List<SiteSpec> edgesCalled(String id) {
    List<SiteSpec> machines = sites.stream().filter(it -> it.machines().site().equals(id)).toList();
    return machines.isEmpty() || find(id).isPresent() ? List.of(site(id)) : machines;
  }

  /** Where a player dials the site. */
  public String viewerUrl(SiteSpec site) {
    return (settings.tls() ? "wss://" : "ws://") + site.viewerAddress();
  }

  /** As {@link #edgesCalled}, for a node of any role. */
  public List<Member> membersCalled(String id) {
    return sites.stream().anyMatch(edge -> edge.machines().site().equals(id))
        ? edgesCalled(id).stream().map(SiteSpec::member).toList()
        : List.of(member(id));
  }

  public List<List<String>> registrarIds() {
    return ids(registrarGroups);
  }

  /**
   * The groups of registrars after the first, which decide to which group a viewer falls. The first
   * is replaced only once it has stopped, so its ids do not matter for that.
   */
  public List<Set<String>> laterGroups() {
    return registrarIds().stream().skip(1).map(Set::copyOf).toList();
  }

  public List<List<String>> traceIds() {
    return ids(traceGroups);
  }

  /** The trace groups that take chunks. A sealed one is only read, and erased. */
  public List<List<String>> openTraceIds() {
    return ids(traceGroups.stream().filter(group -> !group.getFirst().sealed()).toList());
  }

  /** For an origin, the shows that it serves. For any other node, the folder that it owns. */
  public Path dataFolder(String id) {
    Member member = member(id);
    Path usual = member.role() == Role.ORIGIN ? settings.shows() : settings.data().resolve(id);
    return Objects.requireNonNullElse(member.data(), usual);
  }

  /** An edge's, one for each disk. */
  public List<Path> cacheFolders(String id) {
    List<Path> stated = site(id).cacheFolders();
    return stated.isEmpty() ? List.of(dataFolder(id).resolve("cache")) : stated;
  }

  private static List<List<String>> ids(List<List<Member>> groups) {
    return groups.stream().map(group -> group.stream().map(Member::id).toList()).toList();
  }
}
