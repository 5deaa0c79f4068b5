package com.lumendome.cli.shows;

import com.lumendome.cli.common.ClusterArgument;
import com.lumendome.cli.common.ExitStatus;
import com.lumendome.cli.common.JsonOption;
import com.lumendome.cli.common.Progress;
import com.lumendome.config.ClusterFile;
import com.lumendome.config.Member;
import com.lumendome.config.SiteMachines;
import com.lumendome.config.SiteSpec;
import com.lumendome.control.Format;
import com.lumendome.control.client.ControlClient;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Bitrates;
import com.lumendome.media.Excerpt;
import com.lumendome.node.ops.Table;
import com.lumendome.state.catalogue.CatalogueClient;
import com.lumendome.state.placement.PlacementState;
import com.lumendome.state.placement.WarmForecast;
import com.lumendome.state.placement.WarmOrder;
import com.lumendome.state.placement.WarmProgress;
import com.lumendome.tickets.RegistrarsTime;
import com.lumendome.transport.client.NodePoll;
import com.lumendome.transport.client.OperatorClient;
import com.lumendome.transport.http.HttpError;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "warm",
    description = "Places a show in sites' caches before its showing, or lists what is warm.")
public final class WarmCommand implements Callable<Integer> {

  private static final Duration POLL_PERIOD = Duration.ofMillis(250);
  private static final Duration STALL = Duration.ofSeconds(30);

  /** A site that is silent must not hold the order up. */
  private static final Duration FORECAST_WAIT = Duration.ofSeconds(5);

  @Mixin private ClusterArgument clusterFile;
  @Mixin private JsonOption output;

  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "SHOW",
      description =
          "An id, or a title, which stands for its newest version and any that still have tickets. Without it, the list.")
  private @Nullable String show;

  @Option(
      names = "--replace",
      description = "May take the room of earlier orders, beginning with the least watched show.")
  private boolean replace;

  @Option(
      names = "--at",
      paramLabel = "TIME",
      description =
          "When sites begin, such as 2027-03-01T02:00Z. The command then only gives the order.")
  private @Nullable OffsetDateTime at;

  @Option(
      names = "--by",
      paramLabel = "TIME",
      description =
          "When the show is wanted. The earliest goes first, and an order holds until 12 hours later.")
  private @Nullable OffsetDateTime by;

  @Option(
      names = "--mbps",
      paramLabel = "RATE",
      description = "The most that each site fetches. By default, all that viewers leave.")
  private @Nullable Double mbps;

  @Option(names = "--no-wait", description = "Only gives the order. The list shows its progress.")
  private boolean noWait;

  @Option(names = "--cancel", description = "Ends the show's warming at every site.")
  private boolean cancel;

  @Parameters(index = "2..*", paramLabel = "SITE", description = "The sites; by default, all.")
  private List<String> only = new ArrayList<>();

  @Spec private CommandSpec spec;

  private record Listed(String site, String title, long percent, String state, String id) {}

  @Override
  public Integer call() throws IOException {
    checkOptions();
    ClusterFile cluster = clusterFile.read();
    List<SiteSpec> specs =
        only.isEmpty()
            ? cluster.sites()
            : only.stream().flatMap(id -> cluster.edgesCalled(id).stream()).distinct().toList();
    List<Member> sites = specs.stream().map(SiteSpec::member).toList();
    try (OperatorClient client = new OperatorClient(cluster, Duration.ofSeconds(10))) {
      if (show == null) {
        return list(client, sites);
      }
      try (ControlClient log = new ControlClient(cluster)) {
        WarmTargets targets =
            new WarmTargets(
                cluster, client, new CatalogueClient(log), note -> complain(List.of(note)));
        if (cancel) {
          targets.toCancel(show).forEach(id -> cancel(log, id));
          return ExitStatus.OK;
        }
        log.require(Format.OF_0_7, "warming");
        Instant now = RegistrarsTime.now(cluster);
        if (by != null && (by.toInstant().isBefore(now) || (at != null && by.isBefore(at)))) {
          throw new BadInputException("--by: " + by + " is past, or before --at");
        }
        WarmOrder order = order(targets.toWarm(show), only.isEmpty() ? List.of() : specs, now);
        if (replace) {
          order = order.sparing(forecasts(cluster, sites, order).values());
        }
        return give(order, forecasts(cluster, sites, order), log, client, sites)
            ? ExitStatus.OK
            : ExitStatus.FAILED;
      }
    }
  }

  private void checkOptions() {
    boolean shapesOrder = at != null || by != null || mbps != null || noWait;
    if (show == null && (shapesOrder || cancel)) {
      throw new BadInputException("name the show; the list takes no such option");
    }
    if (show != null && output.isSet()) {
      throw new BadInputException("--json is for the list; name no show");
    }
    if (cancel && (shapesOrder || replace || !only.isEmpty())) {
      throw new BadInputException("--cancel takes only the show");
    }
    if (mbps != null && !(mbps >= 0.001 && mbps <= WarmOrder.MAX_MBPS)) {
      throw new BadInputException("--mbps: a rate is 0.001 to 1,000,000, not " + mbps);
    }
  }

  /** It is also for the later machines of each site whose edges are all named. */
  private WarmOrder order(List<String> shows, List<SiteSpec> named, Instant now) {
    List<String> edges = named.stream().map(SiteSpec::id).toList();
    long nowMs = now.toEpochMilli();
    long fromMs = at == null ? 0 : at.toInstant().toEpochMilli();
    return new WarmOrder(
        shows,
        edges,
        named.stream()
            .map(SiteSpec::machines)
            .filter(it -> edges.containsAll(it.ids()))
            .map(SiteMachines::site)
            .distinct()
            .toList(),
        nowMs,
        fromMs,
        by == null ? Math.max(nowMs, fromMs) : by.toInstant().toEpochMilli(),
        mbps == null ? 0 : mbps,
        replace);
  }

  /** Of the sites that answer. */
  private static Map<String, WarmForecast> forecasts(
      ClusterFile cluster, List<Member> sites, WarmOrder order) {
    Map<String, WarmForecast> bySite = new ConcurrentSkipListMap<>();
    try (OperatorClient client = new OperatorClient(cluster, FORECAST_WAIT)) {
      NodePoll.ask(sites, site -> client.post(site, WarmForecast.PATH, order, WarmForecast.class))
          .forEach(
              answer ->
                  Optional.ofNullable(answer.value())
                      .ifPresent(it -> bySite.put(answer.node().id(), it)));
    }
    return bySite;
  }

  /**
   * Returns whether every site has the shows, or has room for them if the command is not to wait.
   */
  private boolean give(
      WarmOrder wish,
      Map<String, WarmForecast> forecasts,
      ControlClient log,
      OperatorClient client,
      List<Member> sites) {
    List<String> shortages = new ArrayList<>();
    forecasts.forEach(
        (site, forecast) -> {
          forecast
              .noRoom()
              .forEach(
                  (id, why) ->
                      shortages.add(
                          site
                              + (wish.shows().size() > 1
                                  ? " has no room for all the versions, such as " + id
                                  : "")
                              + ": "
                              + why));
          Stream.concat(forecast.evicted().stream(), forecast.unmet().stream())
              .distinct()
              .forEach(
                  title ->
                      shortages.add(
                          "%s has no room for both this show and %s. Raise cache_disk_mb, cancel an order, or add --replace"
                              .formatted(site, title)));
        });
    complain(shortages);
    List<String> fitting =
        wish.shows().stream()
            .filter(
                id ->
                    forecasts.size() < sites.size()
                        || !forecasts.values().stream().allMatch(it -> it.noRoom().containsKey(id)))
            .toList();
    if (fitting.isEmpty() || forecasts.values().stream().anyMatch(it -> !it.evicted().isEmpty())) {
      complain(List.of("no order was given"));
      return false;
    }
    WarmOrder order = wish.withShows(fitting);
    long index = PlacementState.order(log, order).join().orThrow().index();
    forecasts.forEach(
        (site, forecast) ->
            forecast.replaced().forEach(id -> say(site + " gives up show " + id + " for it.")));
    if (noWait || at != null) {
      fitting.forEach(id -> say("The sites will warm show " + id + "."));
      return shortages.isEmpty();
    }
    return awaitAll(client, sites, order, index) && shortages.isEmpty();
  }

  private void cancel(ControlClient log, String id) {
    PlacementState.cancel(log, id, null).join().orThrow();
    say("The warming of show " + id + " is cancelled.");
  }

  private int list(OperatorClient client, List<Member> sites) {
    Table table = new Table("SITE", "TITLE", "ON DISK", "STATE", "ID");
    List<Listed> listed = new ArrayList<>();
    List<String> unmet = new ArrayList<>();
    List<NodePoll.Answer<WarmProgress[]>> answers =
        NodePoll.ask(sites, site -> client.get(site, WarmProgress.PATH, WarmProgress[].class));
    for (NodePoll.Answer<WarmProgress[]> answer : answers) {
      for (WarmProgress held : Objects.requireNonNullElse(answer.value(), new WarmProgress[0])) {
        table.row(answer.node().id(), held.title(), held.percent() + "%", state(held), held.id());
        listed.add(
            new Listed(answer.node().id(), held.title(), held.percent(), state(held), held.id()));
        if (held.lacksRoom()) {
          unmet.add(answer.node().id() + " cannot warm " + held.title() + ": " + held.hindrance());
        }
      }
    }
    output.print(listed, table.listing());
    complain(unmet);
    return printFailures(answers) == 0 && unmet.isEmpty() ? ExitStatus.OK : ExitStatus.FAILED;
  }

  private static String state(WarmProgress held) {
    String hindrance = held.hindrance();
    if (hindrance != null) {
      return held.lacksRoom() ? "no room" : Excerpt.of(hindrance);
    }
    return held.underWay() ? "under way" : "whole";
  }

  private boolean awaitAll(OperatorClient client, List<Member> sites, WarmOrder order, long index) {
    String path =
        "%s?index=%d&shows=%s".formatted(WarmProgress.PATH, index, String.join(",", order.shows()));
    // At a low rate, one segment takes long.
    Duration patience =
        STALL.plusMillis(
            mbps == null
                ? 0
                : (long)
                    (order.shows().size() * Bitrates.FULL_SIZE.segmentBytes() * 8 / 1e3 / mbps));
    Map<String, Integer> done = new ConcurrentHashMap<>();
    List<NodePoll.Answer<List<WarmProgress>>> answers;
    try (Progress progress = new Progress("Warming")) {
      answers =
          NodePoll.ask(
              sites,
              site ->
                  await(
                      client,
                      site,
                      path,
                      patience,
                      shows -> {
                        done.put(site, shows.stream().mapToInt(WarmProgress::done).sum());
                        progress.show(
                            done.values().stream().mapToLong(n -> n).sum(),
                            shows.stream().mapToLong(WarmProgress::total).sum() * sites.size());
                      }));
    }
    complain(
        answers.stream()
            .flatMap(answer -> Stream.ofNullable(answer.value()))
            .flatMap(
                held ->
                    order.shows().stream()
                        .filter(id -> held.stream().noneMatch(it -> it.id().equals(id))))
            .distinct()
            .map(id -> "show " + id + " was cancelled meanwhile")
            .toList());
    int failed = printFailures(answers);
    say((sites.size() - failed) + " of " + sites.size() + " sites hold the show.");
    return failed == 0;
  }

  /** Only reads. It returns those of the shows that are still ordered, once all are whole. */
  private static List<WarmProgress> await(
      OperatorClient client,
      String site,
      String path,
      Duration patience,
      Consumer<List<WarmProgress>> watcher)
      throws IOException, InterruptedException {
    int done = -1;
    for (long movedNs = System.nanoTime(); ; Thread.sleep(POLL_PERIOD)) {
      boolean overdue = System.nanoTime() - movedNs > patience.toNanos();
      List<WarmProgress> shows;
      try {
        shows = List.of(client.get(site, path, WarmProgress[].class));
      } catch (IOException | HttpError e) {
        // A site that restarts, or is cut off for a while, goes on with its order.
        if (overdue || (e instanceof HttpError refusal ? refusal.status() != 503 : done < 0)) {
          throw e;
        }
        continue;
      }
      if (shows.isEmpty()) {
        throw new IOException(site + ": the warming was cancelled");
      }
      watcher.accept(shows);
      List<WarmProgress> open = shows.stream().filter(it -> !it.isWhole()).toList();
      if (open.isEmpty()) {
        return shows;
      }
      if (open.stream().allMatch(WarmProgress::stopped)) {
        throw new IOException(site + ": " + open.getFirst().hindrance());
      }
      int now = shows.stream().mapToInt(WarmProgress::done).sum();
      if (now != done) {
        done = now;
        movedNs = System.nanoTime();
      } else if (overdue) {
        WarmProgress stuck = open.getFirst();
        throw new IOException(
            "%s is stuck at %d of %d segments (%s), and keeps trying"
                .formatted(site, stuck.done(), stuck.total(), state(stuck)));
      }
    }
  }

  private <T> int printFailures(List<NodePoll.Answer<T>> answers) {
    List<String> failures =
        answers.stream().map(NodePoll.Answer::failure).filter(Objects::nonNull).toList();
    complain(failures);
    return failures.size();
  }

  private void say(String line) {
    spec.commandLine().getOut().println(line);
  }

  private void complain(List<String> failures) {
    failures.forEach(
        failure -> spec.commandLine().getErr().println("lumen: " + Excerpt.of(failure)));
  }
}
