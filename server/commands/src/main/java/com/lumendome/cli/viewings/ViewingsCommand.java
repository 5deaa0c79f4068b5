package com.lumendome.cli.viewings;

import com.lumendome.cli.common.ClusterArgument;
import com.lumendome.cli.common.ExitStatus;
import com.lumendome.config.ClusterFile;
import com.lumendome.config.Member;
import com.lumendome.config.SiteSpec;
import com.lumendome.control.client.ControlClient;
import com.lumendome.edge.viewings.archive.FoundViewings;
import com.lumendome.edge.viewings.archive.ViewingQuery;
import com.lumendome.edge.viewings.archive.ViewingRecord;
import com.lumendome.host.TypedInput;
import com.lumendome.media.BadInputException;
import com.lumendome.state.catalogue.CatalogueClient;
import com.lumendome.state.map.KnownMap;
import com.lumendome.transport.client.OperatorClient;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code lumen viewings}. */
@Command(
    name = "viewings",
    description =
        "Says what viewers got: start-up time, stalls and their causes, quality and bytes, by show or for one viewer.")
public final class ViewingsCommand implements Callable<Integer> {
  private static final Pattern AGO = Pattern.compile("([0-9]{1,6})([mhd])");

  @Spec private CommandSpec spec;

  @Mixin private ClusterArgument clusterFile;

  @Option(
      names = "--viewer",
      paramLabel = "NAME",
      description = "Lists this viewer's viewings. The name is as in its tickets.")
  private @Nullable String viewer;

  @Option(
      names = "--show",
      paramLabel = "SHOW",
      description = "Only this show: a title, an id, or its first eight digits.")
  private String show = "";

  @Option(
      names = "--since",
      paramLabel = "TIME",
      description =
          "Such as 90m, 12h or 7d ago, or 2027-03-01T19:30+01:00. Default: 24h, or with --viewer or --json all that is kept.")
  private @Nullable String since;

  @Option(names = "--until", paramLabel = "TIME", description = "Default: now.")
  private @Nullable String until;

  @Option(names = "--json", description = "Prints one line of JSON for each viewing.")
  private boolean json;

  @Option(
      names = "--forget-site",
      paramLabel = "ID",
      description =
          "Lists nothing, but says that you have erased the records of a site that you removed.")
  private @Nullable String forgotten;

  @Override
  public Integer call() throws IOException {
    if (forgotten != null) {
      new RemovedSites(clusterFile.readCommitted()).forget(forgotten);
      spec.commandLine().getOut().println("Commands no longer miss " + forgotten + ".");
      return ExitStatus.OK;
    }
    if ("".equals(viewer)) {
      throw new BadInputException("--viewer needs a name");
    }
    ViewingQuery query =
        new ViewingQuery(
            Objects.requireNonNullElse(viewer, ""),
            show,
            since == null && (viewer != null || json) ? 0 : timeMs(since == null ? "24h" : since),
            until == null ? Long.MAX_VALUE : timeMs(until));
    if (query.sinceMs() > query.untilMs()) {
      throw new BadInputException("--since, which is 24h by default, must come before --until");
    }
    KnownMap map = clusterFile.readCommitted();
    ClusterFile cluster = map.cluster();
    CompletableFuture<List<String>> removed = new RemovedSites(map).describe();
    FoundViewings found;
    try (OperatorClient client = new OperatorClient(cluster, ViewingQuery.TIMEOUT);
        ControlClient log = new ControlClient(cluster)) {
      List<Member> sites = cluster.sites().stream().map(SiteSpec::member).toList();
      found =
          new ViewingSearch(
                  each -> FoundViewings.ask(client, sites, query.forShow(each)),
                  new CatalogueClient(log))
              .of(show);
    }
    print(found);
    List<String> missing =
        Stream.concat(found.failures().stream(), removed.join().stream()).toList();
    for (String why : missing) {
      spec.commandLine().getErr().println("lumen: records are missing: " + why);
    }
    return missing.isEmpty() ? ExitStatus.OK : ExitStatus.FAILED;
  }

  private void print(FoundViewings found) {
    PrintWriter out = spec.commandLine().getOut();
    List<ViewingRecord> records = found.records();
    if (json) {
      found.jsonLines().forEach(line -> out.append(line).append('\n'));
    } else if (!records.isEmpty()) {
      out.print(viewer == null ? ViewingTables.summary(records) : ViewingTables.inFull(records));
    } else if (found.failures().isEmpty()) {
      out.println("No viewings were found. Names and titles are case-sensitive; see also --since.");
    }
    out.flush();
  }

  private static long timeMs(String text) {
    Matcher ago = AGO.matcher(text);
    if (ago.matches()) {
      Duration span = Duration.parse((text.endsWith("d") ? "P" : "PT") + text);
      return System.currentTimeMillis() - span.toMillis();
    }
    try {
      return TypedInput.time(text).toInstant().toEpochMilli();
    } catch (BadInputException e) {
      throw new BadInputException(
          "a time looks like 90m, 12h, 7d or 2027-03-01T19:30+01:00, not '" + text + "'", e);
    }
  }
}
