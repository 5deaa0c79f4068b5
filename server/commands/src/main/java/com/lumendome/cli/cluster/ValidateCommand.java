package com.lumendome.cli.cluster;

import com.lumendome.cli.common.ClusterArgument;
import com.lumendome.cli.common.ExitStatus;
import com.lumendome.cli.common.JsonOption;
import com.lumendome.config.ClusterFile;
import com.lumendome.config.Member;
import com.lumendome.config.SiteSpec;
import com.lumendome.edge.cache.machine.show.BaseMirror;
import com.lumendome.edge.site.Thresholds;
import com.lumendome.edge.site.link.MachineShare;
import com.lumendome.keys.FirstRegistrars;
import com.lumendome.keys.KeyMaker;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Excerpt;
import com.lumendome.node.ops.Table;
import com.lumendome.routing.AddressRanges;
import java.io.IOException;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.ToDoubleFunction;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

@Command(
    name = "validate",
    description =
        "Checks a cluster file and its keys before they are rolled out. It needs no node.")
public final class ValidateCommand implements Callable<Integer> {
  @Mixin private ClusterArgument clusterFile;
  @Mixin private JsonOption output;

  @Spec private CommandSpec spec;

  private final Set<String> mistakes = new LinkedHashSet<>();

  private record Site(String site, int viewers, int atMost, long diskMinutes, List<String> notes) {}

  private record Findings(
      boolean valid, String settings, List<Site> sites, List<String> notes, Set<String> mistakes) {}

  private interface Check {
    void run() throws IOException;
  }

  @Override
  public Integer call() throws IOException {
    // A draft is not what the nodes run on, so it leaves no last good copy.
    ClusterFile cluster = ClusterFile.read(clusterFile.path());
    check(() -> FirstRegistrars.check(cluster));
    check(() -> AddressRanges.of(cluster).skipped().ifPresent(mistakes::add));
    for (Member member : cluster.members()) {
      check(() -> StartChecks.checkFromAfar(cluster, member));
    }
    if (cluster.settings().tls()) {
      KeyMaker keys = new KeyMaker(cluster, InstantSource.system());
      for (Member member : cluster.members()) {
        check(() -> keys.check(member));
      }
    }
    List<String> notes = new ArrayList<>();
    describeMirror(cluster).ifPresent(notes::add);
    SharedFates.of(cluster).forEach(fate -> notes.add("WARNING: " + fate));
    mistakes.forEach(
        mistake -> spec.commandLine().getErr().println("lumen: " + Excerpt.of(mistake)));
    Findings found =
        new Findings(mistakes.isEmpty(), cluster.settingsDigest(), sites(cluster), notes, mistakes);
    output.print(found, text(found));
    return mistakes.isEmpty() ? ExitStatus.OK : ExitStatus.BAD_INPUT;
  }

  private static String text(Findings found) {
    Table table = new Table("SITE", "VIEWERS", "AT MOST", "DISK HOLDS", "NOTES");
    for (Site site : found.sites) {
      table.row(
          site.site,
          String.valueOf(site.viewers),
          String.valueOf(site.atMost),
          site.diskMinutes + " min",
          String.join("; ", site.notes));
    }
    return table.listing()
        + found.notes.stream().map(note -> note + "\n").collect(Collectors.joining())
        + (found.valid
            ? "The file can be rolled out. Its settings are " + found.settings + "."
            : "Do not roll the file out yet.");
  }

  private void check(Check check) throws IOException {
    try {
      check.run();
    } catch (BadInputException e) {
      mistakes.add(String.valueOf(e.getMessage()));
    }
  }

  private static Optional<String> describeMirror(ClusterFile cluster) {
    ToDoubleFunction<SiteSpec> hours =
        site ->
            site.machines().ids().stream()
                .mapToDouble(
                    id ->
                        BaseMirror.DISK_SHARE
                            * ((long) cluster.site(id).cacheDiskMb() << 20)
                            / BaseMirror.storedBytes(cluster.bitratesAt(id))
                            / 3_600)
                .sum();
    return cluster.wholeSites().stream()
        .min(Comparator.comparingDouble(hours))
        .map(
            site ->
                String.format(
                    Locale.ROOT,
                    "Every site has room for the base layers of %,.1f hours of shows; %s has the least.",
                    hours.applyAsDouble(site),
                    site.id()));
  }

  private static List<Site> sites(ClusterFile cluster) {
    Map<String, SiteSpec> byId =
        cluster.wholeSites().stream().collect(Collectors.toMap(SiteSpec::id, site -> site));
    List<Site> sites = new ArrayList<>();
    for (SiteSpec site : cluster.wholeSites()) {
      List<SiteSpec> neighbors =
          site.neighbors().stream().map(id -> Objects.requireNonNull(byId.get(id))).toList();
      List<String> notes = new ArrayList<>(List.of(afterItsLoss(site, neighbors)));
      neighbors.stream()
          .filter(other -> !other.neighbors().contains(site.id()))
          .forEach(other -> notes.add("ONE-WAY: " + other.id() + " does not list it"));
      List<String> edges = site.machines().ids();
      long diskMb = edges.stream().mapToLong(id -> cluster.site(id).cacheDiskMb()).sum();
      double minutes = (diskMb << 20) / cluster.bitratesAt(edges.getFirst()).segmentBytes() / 60;
      sites.add(
          new Site(site.id(), site.viewers(), mostViewers(cluster, edges), (long) minutes, notes));
    }
    return sites;
  }

  /** Of the usual show, and so few that the site can serve them after losing any one machine. */
  private static int mostViewers(ClusterFile cluster, List<String> edges) {
    boolean besideOthers = cluster.sites().size() > edges.size();
    try {
      ToIntFunction<String> most =
          id ->
              Thresholds.of(MachineShare.of(cluster, id))
                  .mostViewers(cluster.bitratesAt(id), besideOthers);
      return edges.stream().mapToInt(most).sum();
    } catch (BadInputException isAmongTheMistakes) {
      return 0;
    }
  }

  /** Takes the site and its neighbors to be equally full. */
  private static String afterItsLoss(SiteSpec site, List<SiteSpec> neighbors) {
    if (neighbors.isEmpty()) {
      return "NO NEIGHBOR: its viewers can turn only to refuges, if there are other sites";
    }
    double theirs = neighbors.stream().mapToLong(SiteSpec::viewers).sum();
    double fullest = theirs * (1 + SiteSpec.FAILOVER_RESERVE) / (theirs + site.viewers());
    return fullest >= 1
        ? "neighbors absorb its loss"
        : "neighbors absorb its loss only while all are at most "
            + (int) (100 * fullest)
            + "% full";
  }
}
