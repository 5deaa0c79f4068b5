package com.lumendome.edge.site.neighbors;

import static java.util.stream.Collectors.toSet;

import com.lumendome.protocol.Ability;
import com.lumendome.protocol.Hello;
import com.lumendome.protocol.SiteMessage;
import com.lumendome.protocol.SiteMessage.Neighbor;
import com.lumendome.protocol.SiteMessage.Neighbors;
import com.lumendome.protocol.SiteMessage.Refuges;
import com.lumendome.routing.FleetMap;
import com.lumendome.routing.Refuge;
import com.lumendome.routing.Shortlist;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/** What viewers are told of the sites that they would move to, and of the room there. */
public final class SiteLists {
  /** Viewers are told of a smaller change only when a site fills up or opens. */
  private static final double NEWS_FACTOR = 1.25;

  /** So many refuges with room share a site's viewers. journal/refuges.md compares other counts. */
  private static final int OPEN_REFUGES = 8;

  /** Of each other site. A player has five dials, and must have some left if that site dies too. */
  private static final int OPEN_MACHINES = 3;

  private final String self;
  private final NeighborWatch watch;
  private Map<String, String> neighborAddresses = Map.of();
  private List<String> siblings = List.of();
  private List<Refuge> ranking = List.of();
  private UnaryOperator<String> addressOf = UnaryOperator.identity();
  private UnaryOperator<String> siteOf = UnaryOperator.identity();
  private Neighbors neighbors = new Neighbors(List.of());
  private Refuges refuges = new Refuges(List.of());
  private Neighbors both = neighbors;
  private int version;

  public SiteLists(String self, Map<String, String> neighborAddresses, NeighborWatch watch) {
    this.self = self;
    this.watch = watch;
    changeNeighbors(neighborAddresses);
    update(false);
  }

  public void changeNeighbors(Map<String, String> latest) {
    neighborAddresses = new TreeMap<>(latest);
    watch.change(latest.keySet());
  }

  public void changeSiblings(List<String> latest) {
    siblings = latest;
    watch.changeSiblings(latest);
  }

  /** Takes the site that each machine belongs to. */
  public void changeSites(UnaryOperator<String> latest) {
    siteOf = latest;
  }

  /** Takes all other sites but the neighbors, the best first. */
  public void changeRefuges(List<Refuge> ranked, UnaryOperator<String> addresses) {
    ranking = ranked;
    addressOf = addresses;
    watch.changeFarSites(
        ranked.stream().filter(it -> !it.beside()).map(Refuge::id).collect(toSet()));
  }

  public List<SiteMessage> messagesFor(Hello hello) {
    return hearsOfRefuges(hello) ? List.of(neighbors, refuges) : List.of(both);
  }

  /**
   * For a newcomer to a full machine. A full sibling's room is for a failover, and by the time that
   * each of them had refused it, it would have to ask one as a last resort.
   */
  public List<SiteMessage> messagesWithSiblingsFull(Hello hello) {
    return hearsOfRefuges(hello)
        ? List.of(withSiblingsFull(neighbors), refuges)
        : List.of(withSiblingsFull(both));
  }

  private boolean hearsOfRefuges(Hello hello) {
    return hello.can(Ability.REFUGES) && !(ranking.isEmpty() && siblings.isEmpty());
  }

  private Neighbors withSiblingsFull(Neighbors list) {
    Set<String> full =
        siblings.stream()
            .filter(id -> !watch.mayTakeNewcomers(id))
            .map(neighborAddresses::get)
            .collect(toSet());
    return new Neighbors(
        list.sites().stream()
            .map(it -> full.contains(it.address()) ? new Neighbor(it.address(), 0) : it)
            .toList());
  }

  /** Changes whenever the messages do. */
  public int version() {
    return version;
  }

  /** Takes whether the site cannot reach its registrars. */
  public void update(boolean cutOff) {
    // The viewers of a machine that has siblings are to stay in the site, so to them its neighbor
    // sites are the first of the refuges.
    Predicate<String> isNear = id -> siblings.isEmpty() || siblings.contains(id);
    Map<String, Neighbor> near = neighborsThat(isNear, cutOff);
    Map<String, Neighbor> far = neighborsThat(isNear.negate(), cutOff);
    cut(far, Neighbors.MAX - Math.min(OPEN_REFUGES, ranking.size()));
    far.putAll(chooseRefuges(cutOff));
    List<Neighbor> nearList = cut(near, Neighbors.MAX);
    List<Neighbor> farList = cut(far, Neighbors.MAX);
    if (differ(nearList, neighbors.sites()) || differ(farList, refuges.sites())) {
      neighbors = new Neighbors(nearList);
      refuges = new Refuges(farList);
      // A client that has only this list draws by room, and so turns to a refuge last.
      far.forEach((id, it) -> near.put(id, new Neighbor(it.address(), Math.min(1, it.room()))));
      both = new Neighbors(cut(near, Neighbors.MAX));
      version++;
    }
  }

  /** Leaves at most so many in the map, and returns them. */
  private List<Neighbor> cut(Map<String, Neighbor> byId, int most) {
    Predicate<String> hasRoom = id -> Objects.requireNonNull(byId.get(id)).room() > 0;
    byId.keySet().retainAll(Shortlist.of(List.copyOf(byId.keySet()), most, siteOf, hasRoom));
    return List.copyOf(byId.values());
  }

  private Map<String, Neighbor> neighborsThat(Predicate<String> test, boolean cutOff) {
    Map<String, Neighbor> chosen = new LinkedHashMap<>();
    neighborAddresses.forEach(
        (id, address) -> chosen.put(id, new Neighbor(address, watch.placesAt(id, cutOff))));
    chosen.keySet().removeIf(test.negate());
    Map<String, List<String>> openBySite =
        chosen.keySet().stream()
            .filter(id -> !siblings.contains(id) && watch.placesAt(id, cutOff) > 0)
            .collect(Collectors.groupingBy(siteOf));
    openBySite.values().forEach(machines -> letFewStandFor(machines, chosen));
    return chosen;
  }

  /**
   * They offer the room of all. Each machine draws other ones, so a whole site's viewers spread.
   */
  private void letFewStandFor(List<String> machines, Map<String, Neighbor> chosen) {
    machines.stream()
        .sorted(Comparator.comparingDouble(id -> FleetMap.draw(self, id)))
        .skip(OPEN_MACHINES)
        .forEach(chosen::remove);
    double factor = Math.max(1, (double) machines.size() / OPEN_MACHINES);
    machines.forEach(
        id ->
            chosen.computeIfPresent(
                id, (_, it) -> new Neighbor(it.address(), (int) (it.room() * factor))));
  }

  /** The next in rank makes up for each that is down or full. */
  private Map<String, Neighbor> chooseRefuges(boolean cutOff) {
    Map<String, Neighbor> chosen = new LinkedHashMap<>();
    Map<String, Integer> openBySite = new HashMap<>();
    int open = 0;
    for (Refuge refuge : ranking) {
      String site = siteOf.apply(refuge.id());
      if (open == OPEN_REFUGES
          || (openBySite.size() == Neighbors.MAX && !openBySite.containsKey(site))) {
        break;
      }
      if (openBySite.getOrDefault(site, 0) < OPEN_MACHINES) {
        watch.relyOn(refuge.id());
        int room = (int) Math.ceil(watch.placesAt(refuge.id(), cutOff) * refuge.closeness());
        chosen.put(refuge.id(), new Neighbor(addressOf.apply(refuge.id()), room));
        openBySite.merge(site, Math.min(1, room), Integer::sum);
        open += Math.min(1, room);
      }
    }
    return chosen;
  }

  private static boolean differ(List<Neighbor> latest, List<Neighbor> told) {
    boolean news = latest.size() != told.size();
    for (int i = 0; !news && i < latest.size(); i++) {
      Neighbor one = latest.get(i);
      Neighbor other = told.get(i);
      news =
          !one.address().equals(other.address())
              || Math.max(one.room(), other.room())
                  > NEWS_FACTOR * Math.min(one.room(), other.room());
    }
    return news;
  }
}
