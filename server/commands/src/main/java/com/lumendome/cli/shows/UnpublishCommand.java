package com.lumendome.cli.shows;

import com.lumendome.cli.common.AccessReport;
import com.lumendome.cli.common.ClusterArgument;
import com.lumendome.cli.common.ExitStatus;
import com.lumendome.node.config.ClusterFile;
import com.lumendome.node.config.SiteSpec;
import com.lumendome.node.http.OperatorClient;
import com.lumendome.node.tickets.AccessClient;
import com.lumendome.node.tickets.AccessRules;
import com.lumendome.node.tickets.AccessRules.Listing;
import com.lumendome.node.tickets.SiteDisks;
import com.lumendome.origin.OriginClient;
import com.lumendome.origin.SeenStamps;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "unpublish",
    description = "Takes a show down everywhere: ends its viewings, and deletes its files.")
public final class UnpublishCommand implements Callable<Integer> {
  /** Viewers watch on while a silent origin is waited for, so all lookups share this time. */
  private static final Duration LOOKUP_TIMEOUT = Duration.ofSeconds(4);

  /** An origin takes up to 14 s for its storage and its disk. The show is down at once. */
  private static final Duration REMOVAL_TIMEOUT = Duration.ofSeconds(15);

  @Mixin private ClusterArgument clusterFile;

  @Parameters(
      index = "1",
      paramLabel = "SHOW",
      description = "The id of one version, or a title, which stands for all its versions.")
  private String show;

  @Spec private CommandSpec spec;

  @Override
  public Integer call() throws IOException {
    ClusterFile cluster = clusterFile.readOrLastGood(spec.commandLine().getErr());
    try (OperatorClient quick = new OperatorClient(cluster, LOOKUP_TIMEOUT);
        OperatorClient patient = new OperatorClient(cluster, REMOVAL_TIMEOUT)) {
      ShowVersions versions = ShowVersions.ask(cluster, quick);
      // Begun before the takedown, since a publish that begins during it is no leftover.
      CompletableFuture<DiscardedDrafts> drafts =
          CompletableFuture.supplyAsync(
              () -> DiscardedDrafts.of(new OriginClient(cluster, patient), versions, show),
              Thread::startVirtualThread);
      int status = ExitStatus.OK;
      try {
        Map<String, String> titles = versions.named(show);
        if (!titles.isEmpty()) {
          status = takeDown(new AccessClient(cluster, patient), versions, titles);
        } else if (drafts.join().isEmpty()) {
          throw versions.notFound(show);
        }
      } finally {
        drafts.join().print(spec.commandLine());
      }
      return drafts.join().failures().isEmpty() ? status : ExitStatus.FAILED;
    }
  }

  private int takeDown(AccessClient nodes, ShowVersions versions, Map<String, String> titles)
      throws IOException {
    ClusterFile cluster = nodes.cluster();
    StoredStamps stored = new StoredStamps(cluster, LOOKUP_TIMEOUT);
    if (!versions.unsearched().isEmpty() || versions.noOrigin().isPresent()) {
      stored.read(titles.keySet());
    }
    AccessRules copies = AccessRules.NONE;
    long highest = Math.max(versions.rules().highestShowSerial(), System.currentTimeMillis());
    boolean allRead = true;
    for (String id : titles.keySet()) {
      Set<Long> stamps = new HashSet<>(stored.of(id));
      Optional.ofNullable(versions.stamps().get(id)).ifPresent(stamps::add);
      allRead &= !stamps.isEmpty();
      stamps.addAll(SeenStamps.ON_SALE.of(versions.rules(), id));
      for (long stamp : stamps) {
        copies = copies.merge(SeenStamps.UNPUBLISHED.note(id, stamp));
        highest = Math.max(highest, stamp);
      }
    }
    AccessClient.Delivery delivery = send(nodes, titles, copies, highest + 1, stored);
    List<String> lines = new ArrayList<>();
    titles.forEach((id, title) -> lines.add("Unpublished " + id + named(title)));
    if (cluster.origins().stream().anyMatch(origin -> delivery.down().contains(origin.id()))) {
      lines.add("An origin that is down deletes its copy when it starts.");
      if (!titles.containsKey(show.toLowerCase(Locale.ROOT))) {
        lines.add("If it has a version that it never listed, repeat this once it is back.");
      }
    }
    if (!versions.unsearched().isEmpty() && !allRead) {
      lines.add(
          "No copy could be read from here. One that no origin has listed is kept off sale, and not deleted, so check 'lumen shows' once every origin is up.");
    }
    versions.unsearched().entrySet().stream()
        .filter(origin -> !delivery.down().contains(origin.getKey()))
        .forEach(
            origin ->
                lines.add(
                    "An interrupted publish may be left; repeat this to look again: "
                        + origin.getValue()));
    if (!cluster.settings().store().urls().isEmpty()) {
      lines.add("Caches under show_urls keep their copies until those expire, or you purge them.");
    }
    lines.add("Connections ended: " + delivery.connectionsEnded() + ".");
    int status = AccessReport.print(delivery, String.join("\n", lines), spec.commandLine());
    List<String> doubts = versions.doubts(show, delivery.down());
    doubts.forEach(
        why ->
            spec.commandLine()
                .getErr()
                .println("lumen: a version of the title may be left, so repeat this: " + why));
    if (status == ExitStatus.OK && mayNotLast(cluster, versions.rules(), delivery)) {
      throw new IOException(AccessReport.MAY_NOT_LAST);
    }
    return doubts.isEmpty() ? status : ExitStatus.FAILED;
  }

  /** Before any site has run, a show may be taken down while other nodes are down. */
  private static boolean mayNotLast(
      ClusterFile cluster, AccessRules rules, AccessClient.Delivery delivery) {
    return !delivery.lasting()
        && cluster.sites().stream()
            .map(SiteSpec::id)
            .anyMatch(site -> !delivery.down().contains(site) || SiteDisks.hasRun(rules, site));
  }

  private static AccessClient.Delivery send(
      AccessClient nodes,
      Map<String, String> titles,
      AccessRules copies,
      long firstSerial,
      StoredStamps stored) {
    AtomicLong sent = new AtomicLong();
    AccessClient.Delivery delivery =
        nodes.send(
            serial -> {
              sent.set(serial);
              return unpublishing(titles, serial).merge(copies);
            },
            firstSerial);
    if (delivery.saved() > 0) {
      stored.mark(sent.get());
    }
    return delivery;
  }

  private static AccessRules unpublishing(Map<String, String> titles, long serial) {
    Map<String, Listing> listings = new TreeMap<>();
    titles.forEach((id, title) -> listings.put(id, new Listing(serial, true, title)));
    return AccessRules.ofShows(listings);
  }

  private static String named(String title) {
    return title.isEmpty() ? ", which no origin lists." : " (" + title + ").";
  }
}
