package com.lumendome.cli.traces;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.cli.common.ClusterArgument;
import com.lumendome.cli.common.ExitStatus;
import com.lumendome.cli.viewings.RemovedSites;
import com.lumendome.config.ClusterFile;
import com.lumendome.config.Member;
import com.lumendome.config.SiteSpec;
import com.lumendome.control.client.ControlClient;
import com.lumendome.edge.viewings.archive.FoundViewings;
import com.lumendome.edge.viewings.archive.ViewingQuery;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.lumendome.node.control.ErasuresClient;
import com.lumendome.state.catalogue.CatalogueClient;
import com.lumendome.state.catalogue.NamedShows;
import com.lumendome.state.catalogue.ShowEntry;
import com.lumendome.state.map.KnownMap;
import com.lumendome.traces.disk.Ledger;
import com.lumendome.traces.operator.TraceClient;
import com.lumendome.traces.server.DeleteRequest;
import com.lumendome.transport.client.OperatorClient;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code lumen traces delete}. */
@Command(
    name = "delete",
    description =
        "Deletes a viewer's traces and refuses its later ones, or deletes a show's. It cannot be undone.")
final class TracesDeleteCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  @Mixin ClusterArgument clusterFile;

  @Option(
      names = "--viewer",
      paramLabel = "NAME",
      description =
          "As in its tickets. Without it, everybody's traces of --show go, and nobody is banned.")
  @Nullable String viewer;

  @Option(
      names = "--show",
      paramLabel = "SHOW",
      description = "Only this show: an id, or a title for all its versions. Default: every show.")
  @Nullable String show;

  /** Why the delete may have missed something that the operator meant. */
  private final List<String> doubts = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    if (viewer == null && show == null) {
      throw new ParameterException(spec.commandLine(), "give --viewer, --show or both");
    }
    // It is what Java makes of a letter that the shell's locale lacks.
    if (viewer != null && viewer.indexOf('\uFFFD') >= 0) {
      throw new BadInputException("the viewer's name did not arrive as UTF-8; set LC_ALL=C.UTF-8");
    }
    KnownMap map = clusterFile.readCommitted();
    ClusterFile cluster = map.orRefuse("nothing was deleted");
    CompletableFuture<List<String>> removedSites =
        viewer == null
            ? CompletableFuture.completedFuture(List.of())
            : new RemovedSites(map).describe();
    try (TraceClient client = new TraceClient(cluster)) {
      if (show != null) {
        deleteNamed(cluster, client, show);
      } else if (viewer != null) {
        delete(client, new DeleteRequest(viewer, null), "all shows");
      }
    }
    if (!clusterFile.readCommitted().cluster().traceIds().equals(cluster.traceIds())) {
      doubts.add("the trace groups have changed meanwhile, so run it again");
    }
    doubts.addAll(removedSites.join());
    doubts.forEach(doubt -> spec.commandLine().getErr().println("lumen: " + doubt));
    return doubts.isEmpty() ? ExitStatus.OK : ExitStatus.FAILED;
  }

  /** One keyboard writes an accented letter as one character, and another as two. */
  private void delete(TraceClient client, DeleteRequest request, String where) throws IOException {
    long chunks = client.delete(request);
    report(chunks, where);
    if (chunks == 0) {
      for (DeleteRequest other : request.lookalikes()) {
        if (client.count(other) > 0) {
          doubts.add(
              "'%s' looks the same, but is another name (%s), and keeps its chunks in %s"
                  .formatted(other.viewer(), URLEncoder.encode(other.viewer(), UTF_8), where));
        }
      }
    }
  }

  /** Traces outlast their show, so an id is deleted even if the catalogue does not know it. */
  private void deleteNamed(ClusterFile cluster, TraceClient stores, String idOrTitle)
      throws IOException {
    Set<String> held = stores.shows();
    String asId = idOrTitle.toLowerCase(Locale.ROOT);
    try (ControlClient log = new ControlClient(cluster)) {
      CatalogueClient catalogue = new CatalogueClient(log);
      List<String> ids = catalogue.ids(idOrTitle);
      if (ids.contains(asId)) {
        NamedShows version = catalogue.resolve(asId);
        deleteIn(stores, asId);
        // Afterwards, so that of two deletes at once the later one sees both.
        deleteTwins(cluster, stores, version, held);
      } else if (held.contains(asId)) {
        // Another show has this id for a title.
        deleteIn(stores, asId);
      } else {
        doubtUntitled(stores, held, catalogue);
        for (String id : new TreeSet<>(ids)) {
          deleteIn(stores, id);
        }
      }
    }
  }

  private void deleteIn(TraceClient stores, String id) throws IOException {
    if (viewer == null) {
      reportShow(stores.deleteShow(id), id);
    } else {
      delete(stores, new DeleteRequest(viewer, id), "show " + id);
    }
  }

  /**
   * Sites file a viewer under its ticket's show. Earlier releases used the twin's id, and nothing
   * says which version such a viewer had bought. So that goes with the last of them.
   */
  private void deleteTwins(
      ClusterFile cluster, TraceClient stores, NamedShows version, Set<String> held)
      throws IOException {
    List<String> staying = new ArrayList<>();
    for (ShowEntry other : version.twins().isEmpty() ? List.<ShowEntry>of() : version.sharers()) {
      if (!isDeleted(stores.erasures(), other.id())) {
        staying.add(other.id());
      }
    }
    for (ShowEntry twin : version.twins()) {
      if (staying.isEmpty()) {
        deleteIn(stores, twin.id());
      } else if (hasOldData(cluster, stores, held, twin.id())) {
        doubts.add(
            "the AV1 show %s may have data from before release 0.7.0, which may be of %s too. It goes with the same delete of that. To delete it now, give the AV1 show's id"
                .formatted(twin.id(), String.join(" and ", staying)));
      }
    }
    for (ShowEntry parted : version.formerTwins()) {
      if (hasOldData(cluster, stores, held, parted.id())) {
        doubts.add(
            "the AV1 show %s is a version of its own, and was kept. If it once was this one's twin, delete it by its id"
                .formatted(parted.id()));
      }
    }
  }

  private boolean isDeleted(ErasuresClient log, String id) throws IOException {
    return viewer == null
        ? log.summary().of(id).holdsNothingOld()
        : log.bans(viewer, Digest.parse(id));
  }

  /** Whether anything that this delete is about may lie under the twin's id alone. */
  private boolean hasOldData(ClusterFile cluster, TraceClient stores, Set<String> held, String twin)
      throws IOException {
    if (held.contains(twin) && hasChunks(stores, twin)) {
      return true;
    }
    if (viewer == null) {
      return false;
    }
    try (OperatorClient client = new OperatorClient(cluster, ViewingQuery.TIMEOUT)) {
      List<Member> sites = cluster.sites().stream().map(SiteSpec::member).toList();
      FoundViewings found =
          FoundViewings.ask(client, sites, new ViewingQuery(viewer, twin, 0, Long.MAX_VALUE));
      return !found.failures().isEmpty()
          || found.records().stream().anyMatch(record -> record.sold() == null);
    }
  }

  /** For a show of which the stores hold some. */
  private boolean hasChunks(TraceClient stores, String id) throws IOException {
    return viewer == null || stores.count(new DeleteRequest(viewer, id)) > 0;
  }

  /** Traces can outlast every record of their show's title, as when a backup is restored. */
  private void doubtUntitled(TraceClient stores, Set<String> held, CatalogueClient catalogue)
      throws IOException {
    for (String id : held) {
      if (catalogue.named(id).getFirst().title().isEmpty() && hasChunks(stores, id)) {
        doubts.add(
            "no node knows the title of show %s, whose chunks were kept. If it is a version of '%s', delete it by that id"
                .formatted(id, show));
      }
    }
  }

  private void reportShow(long chunks, String id) {
    spec.commandLine()
        .getOut()
        .printf(
            "Deleted %s chunks of show %s. Nobody is banned, so later uploads are saved.%n",
            counted(chunks), id);
  }

  private static String counted(long chunks) {
    return (chunks >= Ledger.MOST_COUNTED ? "at least " : "") + chunks;
  }

  private void report(long chunks, String where) {
    PrintWriter out = spec.commandLine().getOut();
    if (chunks == 0) {
      out.printf(
          "Found 0 chunks of '%s' in %s. Check the spelling and the case, unless this is a repeat.%n",
          viewer, where);
    } else {
      out.printf("Deleted %s chunks of '%s' in %s.%n", counted(chunks), viewer, where);
    }
    out.println("Later uploads under that name will be refused there.");
  }
}
