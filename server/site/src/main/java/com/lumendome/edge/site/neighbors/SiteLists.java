package com.lumendome.edge.site.neighbors;

import static java.util.stream.Collectors.toSet;

import com.lumendome.node.fleet.Refuge;
import com.lumendome.protocol.Ability;
import com.lumendome.protocol.Hello;
import com.lumendome.protocol.SiteMessage;
import com.lumendome.protocol.SiteMessage.Neighbor;
import com.lumendome.protocol.SiteMessage.Neighbors;
import com.lumendome.protocol.SiteMessage.Refuges;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** What viewers are told of the sites that they would move to, and of the room there. */
public final class SiteLists {
  /** Viewers are told of a smaller change only when a site fills up or opens. */
  private static final double NEWS_FACTOR = 1.25;

  /** So many refuges with room share a site's viewers. journal/refuges.md compares other counts. */
  private static final int OPEN_REFUGES = 8;

  private final NeighborWatch watch;
  private Map<String, String> neighborAddresses = Map.of();
  private List<String> siblings = List.of();
  private List<Refuge> ranking = List.of();
  private UnaryOperator<String> addressOf = UnaryOperator.identity();
  private Neighbors neighbors = new Neighbors(List.of());
  private Refuges refuges = new Refuges(List.of());
  private Neighbors both = neighbors;
  private int version;

  public SiteLists(Map<String, String> neighborAddresses, NeighborWatch watch) {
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

  /** Takes all other sites but the neighbors, the best first. */
  public void changeRefuges(List<Refuge> ranked, UnaryOperator<String> addresses) {
    ranking = ranked;
    addressOf = addresses;
    watch.changeFarSites(
        ranked.stream().filter(it -> !it.beside()).map(Refuge::id).collect(toSet()));
  }

  public List<SiteMessage> messagesFor(Hello hello) {
    return hello.can(Ability.REFUGES) && !(ranking.isEmpty() && siblings.isEmpty())
        ? List.of(neighbors, refuges)
        : List.of(both);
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
    List<Neighbor> near = neighborsThat(isNear, cutOff).limit(Neighbors.MAX).toList();
    List<Neighbor> far =
        Stream.concat(
                neighborsThat(isNear.negate(), cutOff).limit(Neighbors.MAX - OPEN_REFUGES),
                chooseRefuges(cutOff).stream())
            .limit(Neighbors.MAX)
            .toList();
    if (differ(near, neighbors.sites()) || differ(far, refuges.sites())) {
      neighbors = new Neighbors(near);
      refuges = new Refuges(far);
      // A client that has only this list draws by room, and so turns to a refuge last.
      Stream<Neighbor> last =
          far.stream().map(it -> new Neighbor(it.address(), Math.min(1, it.room())));
      both = new Neighbors(Stream.concat(near.stream(), last).limit(Neighbors.MAX).toList());
      version++;
    }
  }

  private Stream<Neighbor> neighborsThat(Predicate<String> test, boolean cutOff) {
    return neighborAddresses.entrySet().stream()
        .filter(site -> test.test(site.getKey()))
        .map(site -> new Neighbor(site.getValue(), watch.placesAt(site.getKey(), cutOff)));
  }

  /** The next in rank makes up for each that is down or full. */
  private List<Neighbor> chooseRefuges(boolean cutOff) {
    List<Neighbor> chosen = new ArrayList<>();
    int open = 0;
    for (Refuge refuge : ranking) {
      if (open == OPEN_REFUGES || chosen.size() == Neighbors.MAX) {
        break;
      }
      watch.relyOn(refuge.id());
      int room = (int) Math.ceil(watch.placesAt(refuge.id(), cutOff) * refuge.closeness());
      chosen.add(new Neighbor(addressOf.apply(refuge.id()), room));
      open += room > 0 ? 1 : 0;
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
