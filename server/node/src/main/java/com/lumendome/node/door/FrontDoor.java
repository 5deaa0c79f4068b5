package com.lumendome.node.door;

import com.lumendome.config.ClusterFile;
import com.lumendome.config.SiteSpec;
import com.lumendome.host.Background;
import com.lumendome.host.files.Folders;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.lumendome.node.Node;
import com.lumendome.routing.AddressRanges;
import com.lumendome.routing.FleetGossip;
import com.lumendome.routing.FleetMap;
import com.lumendome.routing.HeardSite;
import com.lumendome.routing.Router;
import com.lumendome.routing.SiteChoice;
import com.lumendome.routing.ViewerPlace;
import com.lumendome.state.catalogue.CatalogueClient;
import com.lumendome.transport.MachineLoop;
import com.lumendome.transport.http.Access;
import com.lumendome.transport.http.Request;
import com.lumendome.transport.http.Response;
import io.micrometer.core.instrument.Counter;
import java.io.IOException;
import java.net.InetAddress;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Says where viewers should play, at an origin or a site. Any thread may use it. */
public final class FrontDoor {
  public static final String EXPLAIN_PATH = "/v1/route";

  private static final String RANGES = "the table of address ranges";

  /** A player's second race is among this share of the fleet, round the winner of its first. */
  private static final double CLOSE_SHARE = 0.25;

  /**
   * Why a viewer would go where it would.
   *
   * @param place as {@link ViewerPlace#text} gives it; empty if it is of no use
   * @param sites the best first
   */
  public record Explanation(String place, List<SiteChoice> sites) {}

  /** Sites' URLs, as in the viewer protocol's directions. */
  public record SiteUrls(
      List<String> sites, List<String> refuges, List<String> far, List<String> close) {}

  private record Fleet(Router router, Map<String, String> urls) {
    List<String> urlsOf(List<String> ids) {
      return ids.stream().map(id -> Objects.requireNonNull(urls.get(id))).toList();
    }
  }

  private final Node node;
  private final FleetGossip gossip;
  private final Counter routed;
  private volatile Fleet fleet;
  private volatile Function<String, Optional<String>> showIds = _ -> Optional.empty();
  private volatile AddressRanges ranges = AddressRanges.NONE;

  /** Of the files from which the ranges were read. The timer's thread only. */
  private List<Object> rangesStamp = List.of();

  /** For a node that has not started yet. Its loop must drive {@link #gossip}. */
  public FrontDoor(Node node) {
    this.node = node;
    gossip =
        new FleetGossip(node.id(), FleetMap.of(node.cluster()), node.peers(), MachineLoop.nowUs());
    routed = node.metrics().counter("lumen.routed");
    fleet = fleetOf(node.cluster(), FleetMap.of(node.cluster()), gossip);
    node.onChange(
        cluster -> {
          FleetMap map = FleetMap.of(cluster);
          fleet = fleetOf(cluster, map, gossip);
          node.loop().execute(_ -> gossip.follow(map));
        });
    followRanges();
    ScheduledExecutorService timer = Background.timer("address-ranges");
    node.own(timer::shutdownNow);
    // An edit of the cluster file comes here only after the node has taken it up.
    long periodMs = Node.REFRESH_PERIOD.toMillis() / 4;
    var _ =
        timer.scheduleWithFixedDelay(this::followRanges, periodMs, periodMs, TimeUnit.MILLISECONDS);
    node.routes().get(EXPLAIN_PATH, Access.TICKETS, request -> Response.json(explain(request)));
    node.routes()
        .get(HeardSite.PATH, Access.METRICS, _ -> Response.json(gossip.heard(MachineLoop.nowUs())));
  }

  /** Lets an operator's question name a show by its title. */
  public void findShowsWith(Function<String, Optional<String>> idOfTitle) {
    showIds = idOfTitle;
  }

  public AddressRanges ranges() {
    return ranges;
  }

  public FleetGossip gossip() {
    return gossip;
  }

  /** What is stated if that is of use, and otherwise what the table says of the address. */
  public ViewerPlace placeOf(ViewerPlace stated, Optional<InetAddress> address) {
    return fleet.router.canUse(stated)
        ? stated
        : address.map(ranges::placeOf).orElse(ViewerPlace.UNKNOWN);
  }

  /**
   * For a sale: the URLs of the viewer's home, of its neighbors, and of refuges.
   *
   * @param opensLater when the ticket opens; null if it is open
   */
  public List<String> sitesFor(ViewerPlace place, Digest show, @Nullable Instant opensLater) {
    Fleet now = fleet;
    Router.Routing routing = route(now, place, show, opensLater);
    return now.urlsOf(Stream.concat(routing.sites().stream(), routing.refuges().stream()).toList());
  }

  /** For a player that has reached this site. One with no known place is taken to be beside it. */
  public SiteUrls direct(String viewer, ViewerPlace place, Digest show) {
    Fleet now = fleet;
    boolean known = now.router.canUse(place);
    Router.Routing routing =
        route(now, known ? place : new ViewerPlace.Near(node.id()), show, null);
    Function<Double, List<String>> landmarks =
        share ->
            known
                ? List.of()
                : now.urlsOf(
                    now.router.landmarks(node.id(), share, viewer.hashCode(), MachineLoop.nowUs()));
    return new SiteUrls(
        now.urlsOf(routing.sites()),
        now.urlsOf(routing.refuges()),
        landmarks.apply(1.0),
        landmarks.apply(CLOSE_SHARE));
  }

  private Router.Routing route(
      Fleet now, ViewerPlace place, Digest show, @Nullable Instant opensLater) {
    routed.increment();
    long nowUs = MachineLoop.nowUs();
    return opensLater != null
        ? now.router.routeInAdvance(place, show, opensLater, nowUs)
        : now.router.route(place, show, nowUs);
  }

  private Explanation explain(Request request) {
    ViewerPlace place =
        placeOf(
            ViewerPlace.parse(request.query("near").orElse("")),
            request.query("address").map(AddressRanges::parseAddress));
    String named = request.query("show").orElse("");
    Digest show =
        Digest.parse(
            Optional.of(named)
                .filter(id -> id.matches("\\p{XDigit}{64}"))
                .or(() -> showIds.apply(named))
                .orElseThrow(() -> CatalogueClient.unknown(named)));
    return new Explanation(place.text(), fleet.router.explain(place, show, MachineLoop.nowUs()));
  }

  private static Fleet fleetOf(ClusterFile cluster, FleetMap map, FleetGossip gossip) {
    return new Fleet(
        new Router(map, gossip),
        cluster.sites().stream().collect(Collectors.toMap(SiteSpec::id, cluster::viewerUrl)));
  }

  /** A bad table costs only nearness, so the node goes on with the last good one and warns. */
  private void followRanges() {
    ranges.expire(MachineLoop.nowUs());
    ClusterFile cluster = node.cluster();
    List<Object> stamp = List.of(cluster, cluster.settings().addressRanges().map(Folders::stamp));
    if (!stamp.equals(rangesStamp)) {
      rangesStamp = stamp;
      try {
        AddressRanges read = AddressRanges.of(cluster);
        if (cluster.settings().addressRanges().isPresent()) {
          read.takeOverFrom(ranges, MachineLoop.nowUs());
        }
        ranges = read;
        ranges
            .skipped()
            .ifPresentOrElse(
                why -> node.parts().fails(RANGES, why), () -> node.parts().works(RANGES));
      } catch (BadInputException e) {
        node.parts().fails(RANGES, String.valueOf(e.getMessage()));
        // A read can fail for a cause that passes with no change to the file.
        rangesStamp = e.getCause() instanceof IOException ? List.of() : stamp;
      }
      node.routesBy(ranges.digest());
    }
  }
}
