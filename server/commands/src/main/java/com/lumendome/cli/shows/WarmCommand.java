package com.lumendome.cli.shows;

import com.lumendome.cli.common.ClusterArgument;
import com.lumendome.cli.common.ExitStatus;
import com.lumendome.cli.common.Progress;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Bitrates;
import com.lumendome.media.Excerpt;
import com.lumendome.node.catalogue.CatalogueClient;
import com.lumendome.node.config.ClusterFile;
import com.lumendome.node.config.Member;
import com.lumendome.node.config.SiteSpec;
import com.lumendome.node.control.ControlClient;
import com.lumendome.node.control.Outcome;
import com.lumendome.node.http.HttpError;
import com.lumendome.node.http.OperatorClient;
import com.lumendome.node.ops.NodePoll;
import com.lumendome.node.ops.Table;
import com.lumendome.node.placement.OrderLabels;
import com.lumendome.node.placement.PlacementState;
import com.lumendome.node.placement.WarmOrder;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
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
  private static final String PATH = "/v1/warm";
  private static final Duration POLL_PERIOD = Duration.ofMillis(250);
  private static final Duration STALL = Duration.ofSeconds(30);

  /** Sites leave each further id to a command that waits for this much longer. */
  private static final Duration TURN = Duration.ofSeconds(10);

  private record Given(WarmOrder order, CompletableFuture<Outcome> kept, RoomForecast room) {
    boolean isCommitted() {
      return kept.join() instanceof Outcome.Committed;
    }
  }

  /** A site's answer, in segments. */
  record Warming(int done, int total) {}

  /** A show that a site has warmed or is to warm, how much of it is there, and why no more. */
  record Held(
      String id,
      String title,
      Instant warmed,
      int percent,
      @Nullable Boolean underWay,
      @Nullable String hindrance,
      @Nullable Boolean lacksRoom) {
    boolean isUnmet() {
      return Boolean.TRUE.equals(lacksRoom);
    }

    boolean goesOnWith(WarmOrder order) {
      return id.equals(order.show()) && (Boolean.TRUE.equals(underWay) || percent == 100);
    }

    String state() {
      if (hindrance != null) {
        return isUnmet() ? "no room" : Excerpt.of(hindrance);
      }
      return Boolean.TRUE.equals(underWay)
          ? "under way"
          : warmed.truncatedTo(ChronoUnit.SECONDS).toString();
    }
  }

  @Mixin private ClusterArgument clusterFile;

  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "SHOW",
      description =
          "An id, or a title, which stands for its newest version and any that still have tickets. Without it, the list.")
  private @Nullable String show;

  @Option(
      names = "--replace",
      description = "May push out shows that were warmed in the last 12 hours.")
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
        List<String> timed =
            OrderLabels.withTimes(
                only.isEmpty() ? List.of() : OrderLabels.ofEdges(specs), cluster.sites(), at, by);
        WarmTargets targets =
            new WarmTargets(
                cluster,
                client,
                new CatalogueClient(log),
                note -> spec.commandLine().getErr().println("lumen: " + note));
        List<String> newestFirst = cancel ? targets.toCancel(show) : targets.toWarm(show);
        List<String> labels =
            replace ? OrderLabels.withShows(timed, cluster.sites(), newestFirst) : timed;
        if (cancel) {
          newestFirst.forEach(id -> cancel(log, client, sites, id));
          return ExitStatus.OK;
        }
        return give(log, client, sites, newestFirst, labels);
      }
    }
  }

  private void checkOptions() {
    boolean shapesOrder = at != null || by != null || mbps != null || noWait;
    if (show == null && (shapesOrder || cancel)) {
      throw new BadInputException("name the show; the list takes no such option");
    }
    if (cancel && (shapesOrder || replace || !only.isEmpty())) {
      throw new BadInputException("--cancel takes only the show");
    }
    if (mbps != null && !(mbps >= 0.001 && mbps <= WarmOrder.MAX_MBPS)) {
      throw new BadInputException("--mbps: a rate is 0.001 to 1,000,000, not " + mbps);
    }
    if (by != null && (by.toInstant().isBefore(Instant.now()) || (at != null && by.isBefore(at)))) {
      throw new BadInputException("--by: " + by + " is past, or before --at");
    }
  }

  /** The order for the id whose {@code turn} it is, among so many that share the rate. */
  private WarmOrder order(String id, List<String> labels, int turn, int ids) {
    long nowMs = System.currentTimeMillis();
    long fromMs =
        at != null
            ? at.toInstant().toEpochMilli()
            : noWait ? 0 : nowMs + WarmOrder.HEAD_START.plus(TURN.multipliedBy(turn)).toMillis();
    return new WarmOrder(
        id,
        labels,
        nowMs,
        fromMs,
        by == null ? Math.max(nowMs, fromMs) : by.toInstant().toEpochMilli(),
        mbps == null ? 0 : mbps / ids,
        replace);
  }

  /** Every order is given before any is waited for, so that all outlast the command. */
  private int give(
      ControlClient log,
      OperatorClient client,
      List<Member> sites,
      List<String> newestFirst,
      List<String> labels) {
    // If not all fit, the one on sale must be the one that stays.
    List<String> ids = replace ? newestFirst.reversed() : newestFirst;
    List<Given> awaited = new ArrayList<>();
    boolean met = true;
    for (int turn = 0; turn < ids.size(); turn++) {
      WarmOrder draft = order(ids.get(turn), labels, turn, ids.size());
      RoomForecast room = RoomForecast.ask(client, sites, path(draft, "/room"));
      if (!room.fitsNowhere()) {
        // Made anew, since the wait must not use up its head start.
        WarmOrder order = order(draft.show(), labels, turn, ids.size());
        CompletableFuture<Outcome> kept = PlacementState.order(log, order);
        if (!noWait && at == null) {
          awaited.add(new Given(order, kept, room));
          continue;
        }
        kept.join().orThrow();
        spec.commandLine().getOut().println("The sites will warm show " + order.show() + ".");
      }
      complain(room.shortages());
      met &= room.shortages().isEmpty();
    }
    return await(client, sites, awaited, newestFirst) && met ? ExitStatus.OK : ExitStatus.FAILED;
  }

  /** Sites that are asked directly need no log, so the command warms them without one too. */
  private boolean await(
      OperatorClient client, List<Member> sites, List<Given> orders, List<String> wanted) {
    boolean met = true;
    for (Given given : orders) {
      // The failure may have been a cancel, and asking would start this order anew.
      if (!met && given.isCommitted()) {
        complain(List.of("show " + given.order.show() + " was ordered too, and is not waited for"));
        continue;
      }
      if (warmAll(client, sites, given.order, wanted) == ExitStatus.OK) {
        complain(given.room.shortages());
      } else {
        met = false;
      }
      if (!given.isCommitted()) {
        spec.commandLine()
            .getErr()
            .println(
                "lumen: the control log has not confirmed the order, so a site that starts later may not follow it");
      }
    }
    return met && (orders.size() < 2 || keepAll(client, sites, wanted));
  }

  /** A site may have gone on to the next version, and lost one, while another was waited for. */
  private boolean keepAll(OperatorClient client, List<Member> sites, List<String> wanted) {
    NodePoll.Question<Boolean> question =
        site -> {
          for (Held held : held(client, site)) {
            if (wanted.contains(held.id) && held.hindrance != null && held.percent < 100) {
              throw lostVersion(site, held.id);
            }
          }
          return true;
        };
    return printFailures(NodePoll.ask(sites, question)) == 0;
  }

  private static IOException lostVersion(String site, String id) {
    return new IOException(site + " has no room for all the versions, and lost part of " + id);
  }

  private void cancel(ControlClient log, OperatorClient client, List<Member> sites, String id) {
    CompletableFuture<Outcome> ended = PlacementState.cancel(log, id);
    // A site that this misses learns it from the log.
    NodePoll.ask(
        sites, site -> client.post(site, PATH + "/" + id + "/cancel", Map.of(), Boolean.class));
    ended.join().orThrow();
    spec.commandLine().getOut().println("The warming of show " + id + " is cancelled.");
  }

  private int list(OperatorClient client, List<Member> sites) {
    Table table = new Table("SITE", "TITLE", "ON DISK", "WARMED", "ID");
    List<String> unmet = new ArrayList<>();
    List<NodePoll.Answer<List<Held>>> answers = NodePoll.ask(sites, site -> held(client, site));
    for (NodePoll.Answer<List<Held>> answer : answers) {
      for (Held held : Objects.requireNonNullElse(answer.value(), List.<Held>of())) {
        table.row(answer.node().id(), held.title, held.percent + "%", held.state(), held.id);
        if (held.isUnmet()) {
          unmet.add(answer.node().id() + " cannot warm " + held.title + ": " + held.hindrance);
        }
      }
    }
    table.listing().lines().forEach(spec.commandLine().getOut()::println);
    complain(unmet);
    return printFailures(answers) == 0 && unmet.isEmpty() ? ExitStatus.OK : ExitStatus.FAILED;
  }

  private int warmAll(
      OperatorClient client, List<Member> sites, WarmOrder order, List<String> wanted) {
    Map<String, Integer> done = new ConcurrentHashMap<>();
    List<NodePoll.Answer<List<String>>> answers;
    try (Progress progress = new Progress("Warming")) {
      answers =
          NodePoll.ask(
              sites,
              site -> {
                Set<String> whole =
                    held(client, site).stream()
                        .filter(held -> held.percent == 100)
                        .map(Held::id)
                        .collect(Collectors.toSet());
                warm(
                    client,
                    site,
                    order,
                    state -> {
                      done.put(site, state.done());
                      progress.show(
                          done.values().stream().mapToLong(n -> n).sum(),
                          (long) state.total() * sites.size());
                    });
                held(client, site).stream()
                    .filter(held -> held.percent == 100)
                    .map(Held::id)
                    .forEach(whole::remove);
                Optional<String> pushedOut = wanted.stream().filter(whole::contains).findFirst();
                if (pushedOut.isPresent()) {
                  throw lostVersion(site, pushedOut.get());
                }
                return whole.stream()
                    .map(lost -> site + " no longer holds all of show " + lost + ".")
                    .toList();
              });
    }
    answers.stream()
        .map(NodePoll.Answer::value)
        .filter(Objects::nonNull)
        .flatMap(List::stream)
        .forEach(spec.commandLine().getOut()::println);
    int failed = printFailures(answers);
    spec.commandLine()
        .getOut()
        .println((sites.size() - failed) + " of " + sites.size() + " sites hold the show.");
    return failed == 0 ? ExitStatus.OK : ExitStatus.FAILED;
  }

  private <T> int printFailures(List<NodePoll.Answer<T>> answers) {
    List<String> failures =
        answers.stream().map(NodePoll.Answer::failure).filter(Objects::nonNull).toList();
    complain(failures);
    return failures.size();
  }

  private void complain(List<String> failures) {
    failures.forEach(
        failure -> spec.commandLine().getErr().println("lumen: " + Excerpt.of(failure)));
  }

  private static String path(WarmOrder order, String route) {
    return "%s/%s%s?given_ms=%s&from_ms=%s&by_ms=%s&mbps=%s%s"
        .formatted(
            PATH,
            order.show(),
            route,
            order.givenMs(),
            order.fromMs(),
            order.byMs(),
            order.mbps(),
            order.replace() ? "" : "&spare_recent=1");
  }

  private List<Held> held(OperatorClient client, String site) throws IOException {
    try {
      return List.of(client.get(site, PATH, Held[].class));
    } catch (HttpError e) {
      if (e.status() != 404) {
        throw e;
      }
      if (show == null) {
        throw new IOException(site + " is too old to say what is warm", e);
      }
      return List.of();
    }
  }

  private void warm(OperatorClient client, String site, WarmOrder order, Consumer<Warming> watcher)
      throws IOException, InterruptedException {
    // At a low rate, one segment takes long.
    Duration stall =
        STALL.plusMillis(
            mbps == null ? 0 : (long) (Bitrates.FULL_SIZE.segmentBytes() * 8 / 1e3 / order.mbps()));
    int done = -1;
    boolean hasCatalog = false;
    long movedNs = System.nanoTime();
    while (true) {
      Warming state;
      try {
        // Asking would start anew an order that was cancelled while the site was away.
        if (done >= 0
            && !hasCatalog
            && held(client, site).stream().noneMatch(it -> it.goesOnWith(order))) {
          throw new IOException(site + " is back, but has not gone on with the order");
        }
        state = client.post(site, path(order, ""), Map.of(), Warming.class);
      } catch (HttpError e) {
        // Once the site has the show's catalog, it sits out throttling by itself.
        if (e.status() != 503 || hasCatalog || System.nanoTime() - movedNs > STALL.toNanos()) {
          throw e;
        }
        Thread.sleep(POLL_PERIOD);
        continue;
      } catch (IOException e) {
        // A site that restarts, or is cut off for a while, goes on with its order.
        if (done < 0 || System.nanoTime() - movedNs > stall.toNanos()) {
          throw e;
        }
        hasCatalog = false;
        Thread.sleep(POLL_PERIOD);
        continue;
      }
      hasCatalog = true;
      watcher.accept(state);
      if (state.total() > 0 && state.done() >= state.total()) {
        return;
      }
      if (state.done() != done) {
        done = state.done();
        movedNs = System.nanoTime();
      } else if (System.nanoTime() - movedNs > stall.toNanos()) {
        throw new IOException(
            site + " is stuck at " + done + " of " + state.total() + " segments, and keeps trying");
      }
      Thread.sleep(POLL_PERIOD);
    }
  }
}
