package com.lumendome.cli.access;

import com.lumendome.cli.common.ClusterArgument;
import com.lumendome.cli.common.ExitStatus;
import com.lumendome.config.ClusterFile;
import com.lumendome.config.SiteSpec;
import com.lumendome.keys.Privilege;
import com.lumendome.media.BadInputException;
import com.lumendome.node.about.PlainAccess;
import com.lumendome.origin.OriginClient;
import com.lumendome.origin.sales.TicketOffice;
import com.lumendome.routing.FleetMap;
import com.lumendome.transport.client.OperatorClient;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "ticket", description = "Gets tickets from an origin, and prints one a line.")
public final class TicketCommand implements Callable<Integer> {
  /** Room for the largest batch on one core. */
  private static final Duration TIMEOUT = Duration.ofSeconds(15);

  @Mixin private ClusterArgument clusterFile;

  @Parameters(index = "1", paramLabel = "SHOW", description = "A show's id, or its title.")
  private String show;

  @Parameters(index = "2..*", arity = "1..*", paramLabel = "VIEWER", description = "Their names.")
  private List<String> viewers;

  @Option(names = "--life-s", description = "How long they last; by default, ticket_life_s.")
  private @Nullable Integer lifeS;

  @Option(
      names = "--opens",
      paramLabel = "TIME",
      description = "When their life begins, such as 2027-03-01T19:30:00+01:00; by default, now.")
  private @Nullable OffsetDateTime opens;

  @Option(
      names = "--link",
      paramLabel = "DASHBOARD",
      description =
          "Prints links to the browser viewer on that dashboard, such as http://127.0.0.1:7080.")
  private @Nullable URI dashboard;

  @Option(
      names = "--site",
      paramLabel = "ID",
      description = "The links' home; by default, the fleet chooses.")
  private @Nullable String site;

  @Option(
      names = "--showing",
      paramLabel = "NAME",
      description = "The showing of SHOW that they are for.")
  private @Nullable String showing;

  @Option(
      names = "--camera",
      paramLabel = "SHOW",
      description = "A further camera; may be repeated.")
  private @Nullable List<@Nullable String> cameras;

  @Option(names = "--order", paramLabel = "TEXT", description = "The shop's number for this sale.")
  private @Nullable String orderNumber;

  @Option(names = "--from-s", description = "The first second that they cover.")
  private @Nullable Integer fromS;

  @Option(names = "--until-s", description = "The second at which the show ends for them.")
  private @Nullable Integer untilS;

  @Option(
      names = "--song",
      paramLabel = "TITLE",
      description = "The one song of the set list that they cover.")
  private @Nullable String song;

  @Option(
      names = "--ends",
      paramLabel = "TIME",
      description = "When their viewings stop, such as 2027-03-08T00:00:00+01:00.")
  private @Nullable OffsetDateTime ends;

  @Option(
      names = "--countries",
      split = ",",
      paramLabel = "CODE",
      description = "Where they hold, such as NO,SE; by default, everywhere.")
  private @Nullable List<@Nullable String> countries;

  @Option(
      names = "--plain",
      description = "Prints the addresses of the show's plain rendition, for any HLS player.")
  private boolean plain;

  @Mixin private PlaceOptions place;

  @Spec private CommandSpec spec;

  @Override
  public Integer call() throws IOException {
    ClusterFile cluster = clusterFile.readOrLastGood();
    BiFunction<String, List<String>, String> form = form(cluster);
    TicketOffice.Order order =
        new TicketOffice.Order(
            show,
            new ArrayList<>(viewers),
            lifeS,
            opens == null ? null : opens.toInstant(),
            null,
            showing,
            place.location().map(at -> at.point().asList()).orElse(null),
            place.address().orElse(null),
            cameras,
            orderNumber,
            fromS,
            untilS,
            song,
            ends == null ? null : ends.toInstant(),
            countries);
    try (OperatorClient client = new OperatorClient(cluster, Privilege.TICKETS, TIMEOUT)) {
      TicketOffice.Issued sold = new OriginClient(cluster, client).buy(order);
      List<List<String>> sites = Objects.requireNonNull(sold.sites());
      for (int i = 0; i < sites.size(); i++) {
        spec.commandLine().getOut().println(form.apply(sold.tickets().get(i), sites.get(i)));
      }
    }
    return ExitStatus.OK;
  }

  /** Makes a line from a ticket and the sites that came with it. */
  private BiFunction<String, List<String>, String> form(ClusterFile cluster) {
    if (plain) {
      if (dashboard != null || site != null || showing != null || countries != null) {
        throw new BadInputException(
            "--plain does not go with --link, --site, --showing or --countries");
      }
      return (ticket, _) -> PlainAccess.url(cluster, ticket, 0);
    }
    if (dashboard == null) {
      if (site != null) {
        throw new BadInputException("--site goes with --link: a ticket is good at every site");
      }
      return (ticket, _) -> ticket;
    }
    if (!dashboard.toString().matches("https?://[^/].*")) {
      throw new BadInputException("--link takes an http or https address, not '" + dashboard + "'");
    }
    WatchLink link =
        site == null
            ? new WatchLink(cluster, dashboard)
            : new WatchLink(cluster, dashboard, cluster.edgesCalled(site).getFirst().id());
    if (link.browsersDistrustHome()) {
      spec.commandLine()
          .getErr()
          .printf(
              "lumen: %s has no viewer certificate, so a browser must trust the cluster's authority; see docs/tasks/browser-viewer.md%n",
              link.home());
    }
    FleetMap map = FleetMap.of(cluster);
    Function<String, WatchLink> from =
        home -> new WatchLink(cluster, link.dashboard(), home, map.refugesInALink(home));
    if (site != null) {
      List<SiteSpec> machines = cluster.edgesCalled(site);
      return (ticket, _) ->
          from.apply(machines.get(Math.floorMod(ticket.hashCode(), machines.size())).id())
              .with(ticket);
    }
    Map<String, String> ids =
        cluster.sites().stream().collect(Collectors.toMap(cluster::viewerUrl, SiteSpec::id));
    return (ticket, urls) -> {
      String home =
          urls.stream()
              .flatMap(url -> Stream.ofNullable(ids.get(url)))
              .findFirst()
              .orElse(link.home());
      return from.apply(home).routed(ticket);
    };
  }
}
