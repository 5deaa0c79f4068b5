package com.lumendome.cli.access;

import com.lumendome.cli.common.ClusterArgument;
import com.lumendome.cli.common.ExitStatus;
import com.lumendome.cli.common.JsonOption;
import com.lumendome.config.ClusterFile;
import com.lumendome.config.SiteSpec;
import com.lumendome.keys.Privilege;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.lumendome.node.door.FrontDoor;
import com.lumendome.node.ops.Table;
import com.lumendome.origin.OriginClient;
import com.lumendome.routing.SiteChoice;
import com.lumendome.routing.ViewerPlace;
import com.lumendome.transport.client.NodePoll;
import com.lumendome.transport.client.OperatorClient;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "route", description = "Says which site a viewer would be sent to now, and why.")
public final class RouteCommand implements Callable<Integer> {
  private static final Duration TIMEOUT = Duration.ofSeconds(15);

  @Mixin private ClusterArgument clusterFile;
  @Mixin private JsonOption output;
  @Mixin private PlaceOptions place;

  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "SHOW",
      description = "A show's id, or its title; by default, one that no site holds.")
  private @Nullable String show;

  @Option(names = "--near", paramLabel = "SITE", description = "The viewer's nearest site.")
  private @Nullable String near;

  @Option(
      names = "--ask",
      paramLabel = "NODE",
      description = "The origin or site to ask; by default, any.")
  private @Nullable String ask;

  private record Routed(String asked, String place, List<SiteChoice> sites) {}

  @Override
  public Integer call() throws IOException {
    ClusterFile cluster = clusterFile.readOrLastGood();
    if (near != null && place.location().isPresent()) {
      throw new BadInputException("give --near or --location, not both");
    }
    if (ask != null && !cluster.membersCalled(ask).getFirst().role().servesShows()) {
      throw new BadInputException("--ask takes an origin or a site, and " + ask + " is neither");
    }
    String stated =
        near != null
            ? cluster.edgesCalled(near).getFirst().id()
            : place.location().map(ViewerPlace::text).orElse("");
    String query =
        "?near="
            + OperatorClient.escape(stated)
            + place.address().map(it -> "&address=" + OperatorClient.escape(it)).orElse("");
    try (OperatorClient client = new OperatorClient(cluster, Privilege.TICKETS, TIMEOUT)) {
      String path =
          FrontDoor.EXPLAIN_PATH + query + "&show=" + showId(new OriginClient(cluster, client));
      NodePoll.Question<Boolean> answers =
          id -> !client.get(id, path, FrontDoor.Explanation.class).sites().isEmpty();
      String door =
          ask != null
              ? cluster.membersCalled(ask).getFirst().id()
              : NodePoll.first(cluster.origins(), answers)
                  .or(
                      () ->
                          NodePoll.first(
                              cluster.sites().stream().map(SiteSpec::member).toList(), answers))
                  .orElseThrow(
                      () ->
                          new IOException(
                              "no origin or site answers with a site; see 'lumen status'"))
                  .id();
      print(door, client.get(door, path, FrontDoor.Explanation.class));
    }
    return ExitStatus.OK;
  }

  /** With no origin up, the site that is asked finds the title in its own copy of the catalogue. */
  private String showId(OriginClient origins) {
    String named = show;
    try {
      return named == null ? Digest.ZERO.toString() : origins.holdings().find(named).id();
    } catch (IOException originsDown) {
      return OperatorClient.escape(String.valueOf(named));
    }
  }

  private void print(String door, FrontDoor.Explanation why) {
    Table table =
        new Table(
            "SITE", "STATE", "VIEWERS", "ON THEIR WAY", "PRICE", "DETOUR MS", "HOLDS SHOW", "COST");
    for (SiteChoice site : why.sites()) {
      table.row(
          site.site(),
          site.state().name().toLowerCase(Locale.ROOT),
          String.valueOf(site.viewers()),
          String.valueOf(site.onTheirWay()),
          Table.cell("%.3f", site.price()),
          Table.cell("%.0f", site.detourMs()),
          Table.percent(site.holds()),
          Table.cell("%.4f", site.cost()));
    }
    String choice =
        why.sites().stream()
            .findFirst()
            .map(
                best ->
                    "%s would send a viewer %s to %s: %s.%n"
                        .formatted(
                            door,
                            why.place().isEmpty() ? "of no known place" : "near " + why.place(),
                            best.site(),
                            best.state() == SiteChoice.State.OPEN
                                ? "of the open sites, it has the lowest cost"
                                : "no site is open"))
            .orElse("");
    output.print(
        new Routed(door, why.place(), why.sites()),
        choice
            + table.text()
            + "A site's cost is its price, raised for the detour and for what it lacks of the show.");
  }
}
