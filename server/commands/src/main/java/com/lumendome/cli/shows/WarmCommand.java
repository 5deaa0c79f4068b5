package com.lumendome.cli.shows;

import com.lumendome.cli.common.ClusterArgument;
import com.lumendome.cli.common.ExitStatus;
import com.lumendome.cli.common.Progress;
import com.lumendome.media.Excerpt;
import com.lumendome.node.catalogue.CatalogueClient;
import com.lumendome.node.catalogue.ShowEntry;
import com.lumendome.node.config.ClusterFile;
import com.lumendome.node.config.Member;
import com.lumendome.node.config.SiteSpec;
import com.lumendome.node.control.ControlClient;
import com.lumendome.node.http.HttpError;
import com.lumendome.node.http.OperatorClient;
import com.lumendome.node.ops.NodePoll;
import com.lumendome.node.ops.Table;
import com.lumendome.node.tickets.AccessClient;
import com.lumendome.origin.FolderStorage;
import com.lumendome.origin.OriginClient;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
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

  /** A site's answer, in segments. */
  record Warming(int done, int total) {}

  /** A show that a site has warmed, and how much of it is still there. */
  record Held(String id, String title, Instant warmed, int percent) {}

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

  @Parameters(index = "2..*", paramLabel = "SITE", description = "The sites; by default, all.")
  private List<String> only = new ArrayList<>();

  @Spec private CommandSpec spec;

  @Override
  public Integer call() throws IOException {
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
      int status = ExitStatus.OK;
      List<String> newestFirst = versions(cluster, client, show);
      // If not all fit, the one on sale must be the one that stays.
      for (String id : replace ? newestFirst.reversed() : newestFirst) {
        status = Math.max(status, warmAll(client, sites, id, newestFirst));
      }
      return status;
    }
  }

  private List<String> versions(ClusterFile cluster, OperatorClient client, String idOrTitle)
      throws IOException {
    CompletableFuture<AccessClient.Survey> survey =
        CompletableFuture.supplyAsync(
            new AccessClient(cluster, client)::survey, Thread::startVirtualThread);
    OriginClient.Holdings holdings = new OriginClient(cluster, client).holdings();
    FolderStorage.Show found =
        FolderStorage.find(holdings.versions(), idOrTitle)
            .orElseThrow(() -> OriginClient.unknown(idOrTitle));
    if (holdings.current() && !found.id().equalsIgnoreCase(idOrTitle)) {
      try (ControlClient log = new ControlClient(cluster)) {
        Optional<ShowEntry> newest =
            new CatalogueClient(log)
                .named(idOrTitle).stream().filter(ShowEntry::sellable).findFirst();
        if (newest.filter(show -> !show.id().equals(found.id())).isPresent()) {
          throw new IOException("no origin lists the title's newest version, " + newest.get().id());
        }
      }
    }
    List<String> ids = new ArrayList<>(List.of(found.id()));
    for (SoldVersion sold : SoldVersion.among(holdings.versions(), survey.join())) {
      if (sold.title().equals(idOrTitle)) {
        spec.commandLine().getErr().println("lumen: " + sold.notice() + ". It is warmed too");
        ids.add(sold.id());
      }
    }
    return ids;
  }

  private int list(OperatorClient client, List<Member> sites) {
    Table table = new Table("SITE", "TITLE", "ON DISK", "WARMED", "ID");
    List<NodePoll.Answer<List<Held>>> answers = NodePoll.ask(sites, site -> held(client, site));
    for (NodePoll.Answer<List<Held>> answer : answers) {
      for (Held held : Objects.requireNonNullElse(answer.value(), List.<Held>of())) {
        table.row(
            answer.node().id(),
            held.title,
            held.percent + "%",
            held.warmed.truncatedTo(ChronoUnit.SECONDS).toString(),
            held.id);
      }
    }
    table.listing().lines().forEach(spec.commandLine().getOut()::println);
    return printFailures(answers) == 0 ? ExitStatus.OK : ExitStatus.FAILED;
  }

  private int warmAll(OperatorClient client, List<Member> sites, String id, List<String> wanted) {
    String path = PATH + "/" + id + (replace ? "" : "?spare_recent=1");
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
                    path,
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
                  throw new IOException(
                      site
                          + " has no room for all the versions, and lost part of "
                          + pushedOut.get());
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
    failures.forEach(
        failure -> spec.commandLine().getErr().println("lumen: " + Excerpt.of(failure)));
    return failures.size();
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

  private static void warm(
      OperatorClient client, String site, String path, Consumer<Warming> watcher)
      throws IOException, InterruptedException {
    int done = -1;
    long movedNs = System.nanoTime();
    while (true) {
      Warming state;
      try {
        state = client.post(site, path, Map.of(), Warming.class);
      } catch (HttpError e) {
        // Once the site has the show's catalog, it sits out throttling by itself.
        if (e.status() != 503 || done >= 0 || System.nanoTime() - movedNs > STALL.toNanos()) {
          throw e;
        }
        Thread.sleep(POLL_PERIOD);
        continue;
      }
      watcher.accept(state);
      if (state.total() > 0 && state.done() >= state.total()) {
        return;
      }
      if (state.done() != done) {
        done = state.done();
        movedNs = System.nanoTime();
      } else if (System.nanoTime() - movedNs > STALL.toNanos()) {
        throw new IOException(site + " is stuck at " + done + " of " + state.total() + " segments");
      }
      Thread.sleep(POLL_PERIOD);
    }
  }
}
