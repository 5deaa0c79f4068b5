package com.lumendome.cli.shows;

import com.lumendome.cli.common.AccessReport;
import com.lumendome.cli.common.ClusterArgument;
import com.lumendome.cli.common.ExitStatus;
import com.lumendome.cli.common.JsonOption;
import com.lumendome.config.ClusterFile;
import com.lumendome.control.Format;
import com.lumendome.control.client.ControlClient;
import com.lumendome.origin.OriginClient;
import com.lumendome.origin.OriginServer;
import com.lumendome.origin.storage.UnfinishedShow;
import com.lumendome.state.catalogue.CatalogueClient;
import com.lumendome.state.catalogue.ShowEntry;
import com.lumendome.state.map.KnownMap;
import com.lumendome.tickets.AccessClient;
import com.lumendome.tickets.RegistrarsTime;
import com.lumendome.transport.client.OperatorClient;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "unpublish",
    description = "Takes a show down everywhere: ends its viewings, and deletes its files.")
public final class UnpublishCommand implements Callable<Integer> {
  /** For an origin's look at its storage. */
  private static final Duration LOOKUP_TIMEOUT = Duration.ofSeconds(4);

  /** Viewers watch on until the commit, so that waits only this long for the look. */
  private static final int PROMPT_LOOK_MS = 500;

  /** An origin takes up to 14 s for its storage and its disk. The show is down at once. */
  private static final Duration REMOVAL_TIMEOUT = Duration.ofSeconds(15);

  @Mixin private ClusterArgument clusterFile;
  @Mixin private JsonOption output;

  @Parameters(
      index = "1",
      paramLabel = "SHOW",
      description =
          "The id of one version, with its twin in AV1, or a title, which stands for all its versions.")
  private String show;

  @Spec private CommandSpec spec;

  private boolean publishedMeanwhile;

  @Override
  public Integer call() throws IOException {
    ClusterFile cluster = clusterFile.readOrLastGood();
    try (OperatorClient quick = new OperatorClient(cluster, LOOKUP_TIMEOUT);
        OperatorClient patient = new OperatorClient(cluster, REMOVAL_TIMEOUT);
        ControlClient log = new ControlClient(cluster)) {
      log.require(Format.OF_0_7, "unpublishing");
      CompletableFuture<OriginClient.Sightings> looking =
          CompletableFuture.supplyAsync(
              () -> new OriginClient(cluster, quick).look(show), Thread::startVirtualThread);
      CatalogueClient.Done done =
          commit(new CatalogueClient(log), looking, () -> RegistrarsTime.now(cluster));
      OriginClient.Sightings look = looking.join();
      // Begun before the removal is awaited, since a publish that begins during it is no leftover.
      CompletableFuture<DiscardedDrafts> drafts =
          CompletableFuture.supplyAsync(
              () ->
                  DiscardedDrafts.of(
                      clusterFile.path(),
                      new OriginClient(cluster, patient),
                      look.silent().keySet(),
                      show),
              Thread::startVirtualThread);
      int status = ExitStatus.OK;
      try {
        if (!done.entries().isEmpty()) {
          status = report(clusterFile.readCommitted(), done, look);
        } else if (drafts.join().isEmpty()) {
          List<String> doubts = doubts(look, List.of());
          if (doubts.isEmpty()) {
            throw CatalogueClient.unknown(show);
          }
          throw new IOException("no version of this title was found, but " + doubts.getFirst());
        }
      } finally {
        drafts.join().print(output.words(), spec.commandLine().getErr());
      }
      return drafts.join().failures().isEmpty() ? status : ExitStatus.FAILED;
    }
  }

  private CatalogueClient.Done commit(
      CatalogueClient catalogue,
      CompletableFuture<OriginClient.Sightings> looking,
      Supplier<Instant> now) {
    boolean prompt =
        looking
            .thenApply(_ -> true)
            .completeOnTimeout(false, PROMPT_LOOK_MS, TimeUnit.MILLISECONDS)
            .join();
    CatalogueClient.Done early = null;
    if (!prompt) {
      Takedown known = plan(catalogue);
      early =
          known.hasVersionOnSale() ? catalogue.commit(known.change(List.of(), now.get())) : null;
    }
    List<UnfinishedShow> remnants = looking.join().remnants();
    Takedown rest = plan(catalogue);
    if (early == null) {
      return catalogue.commit(rest.change(remnants, now.get()));
    }
    // It came from a slow origin's look, or from another publish, which must not be undone.
    publishedMeanwhile = rest.hasVersionOnSale();
    if (publishedMeanwhile || remnants.stream().noneMatch(rest::concerns)) {
      return early;
    }
    CatalogueClient.Done late = catalogue.commit(rest.change(remnants, now.get()));
    Map<String, ShowEntry> both = new LinkedHashMap<>();
    Stream.concat(early.entries().stream(), late.entries().stream())
        .forEach(entry -> both.put(entry.id(), entry));
    return new CatalogueClient.Done(late.index(), List.copyOf(both.values()));
  }

  private Takedown plan(CatalogueClient catalogue) {
    return new Takedown(show, catalogue.resolve(show).toUnpublish());
  }

  private int report(KnownMap map, CatalogueClient.Done done, OriginClient.Sightings look) {
    List<String> ids = done.entries().stream().map(ShowEntry::id).toList();
    AccessClient.Delivery delivery =
        AccessClient.confirmEverywhere(map, REMOVAL_TIMEOUT, done.index(), ids);
    List<String> lines = new ArrayList<>();
    done.entries().forEach(gone -> lines.add("Unpublished " + gone.id() + named(gone.title())));
    if (look.silent().keySet().stream().anyMatch(delivery.down()::contains)) {
      lines.add(
          "An origin that is down deletes its copy when it starts. If it has one that it never published, check 'lumen shows' then.");
    }
    if (!map.cluster().settings().store().urls().isEmpty()) {
      lines.add("Caches under show_urls keep their copies until those expire, or you purge them.");
    }
    lines.add("Connections ended: " + delivery.connectionsEnded() + ".");
    int status = AccessReport.print(delivery, String.join("\n", lines), spec.commandLine(), output);
    List<String> doubts =
        new ArrayList<>(
            ids.contains(show.toLowerCase(Locale.ROOT))
                ? List.of()
                : doubts(look, delivery.down()));
    if (publishedMeanwhile) {
      doubts.add("one went on sale while this ran");
    }
    doubts.forEach(
        why ->
            spec.commandLine()
                .getErr()
                .println("lumen: a version of the title may be left, so repeat this: " + why));
    boolean filesLeft =
        delivery.left().stream().anyMatch(work -> !work.contains(OriginServer.ONLY_A_LINK));
    if (filesLeft) {
      spec.commandLine()
          .getErr()
          .println("lumen: the show is down, but files are left; repeat this until it succeeds");
    }
    return (doubts.isEmpty() && !filesLeft) ? status : ExitStatus.FAILED;
  }

  /** Why a running origin may store a version that the catalogue has yet to hear of. */
  private static List<String> doubts(OriginClient.Sightings look, List<String> down) {
    return Stream.concat(
            look.silent().entrySet().stream()
                .filter(origin -> !down.contains(origin.getKey()))
                .map(origin -> "an origin did not list its shows: " + origin.getValue()),
            look.unfinished().stream()
                .filter(copy -> copy.damage() != null && copy.title().isEmpty())
                .map(copy -> "the title of show " + copy.id() + " cannot be read"))
        .distinct()
        .toList();
  }

  private static String named(String title) {
    return title.isEmpty() ? ", which no origin lists." : " (" + title + ").";
  }
}
