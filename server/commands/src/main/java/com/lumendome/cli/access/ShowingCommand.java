package com.lumendome.cli.access;

import com.lumendome.cli.common.AccessReport;
import com.lumendome.cli.common.ClusterArgument;
import com.lumendome.cli.common.ExitStatus;
import com.lumendome.cli.common.JsonOption;
import com.lumendome.config.ClusterFile;
import com.lumendome.control.Format;
import com.lumendome.control.Outcome;
import com.lumendome.control.client.ControlClient;
import com.lumendome.host.Causes;
import com.lumendome.media.BadInputException;
import com.lumendome.node.ops.Table;
import com.lumendome.origin.OriginClient;
import com.lumendome.origin.sales.ShowingOffice;
import com.lumendome.state.catalogue.Showing;
import com.lumendome.tickets.AccessClient;
import com.lumendome.transport.client.NodePoll;
import com.lumendome.transport.client.OperatorClient;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "showing",
    description = "Schedules shows for a time, at which all their viewers play in step.",
    subcommands = {
      ShowingCommand.Schedule.class,
      ShowingCommand.Listing.class,
      ShowingCommand.Cancel.class
    })
public final class ShowingCommand {
  private static final Duration TIMEOUT = Duration.ofSeconds(15);

  private ShowingCommand() {}

  /** Asks the origins, and prints what they answer. */
  abstract static class Action<T> implements Callable<Integer> {
    @Mixin ClusterArgument clusterFile;
    @Mixin JsonOption output;
    @Spec CommandSpec spec;

    abstract T ask(OriginClient origins, OperatorClient client) throws IOException;

    /** Returns the exit status. */
    abstract int report(T answer, ClusterFile cluster);

    @Override
    public Integer call() throws IOException {
      ClusterFile cluster = clusterFile.readOrLastGood();
      try (OperatorClient client = new OperatorClient(cluster, TIMEOUT)) {
        return report(ask(new OriginClient(cluster, client), client), cluster);
      }
    }
  }

  private record Listed(String showing, Instant starts, int lobbyS, String show) {}

  abstract static class Lister extends Action<List<Showing>> {
    @Override
    int report(List<Showing> showings, ClusterFile cluster) {
      Table table = new Table("SHOWING", "STARTS", "LOBBY", "SHOW");
      showings.forEach(
          it -> table.row(it.name(), it.start().toString(), it.lobbyS() + " s", it.show()));
      output.print(
          showings.stream()
              .map(it -> new Listed(it.name(), it.start(), it.lobbyS(), it.show()))
              .toList(),
          table.listing());
      return ExitStatus.OK;
    }
  }

  @Command(name = "schedule", description = "Schedules a showing. Sites fetch its show beforehand.")
  static final class Schedule extends Lister {
    @Parameters(index = "1", paramLabel = "SHOW", description = "A show's id, or its title.")
    private String show;

    @Option(
        names = "--at",
        paramLabel = "TIME",
        description = "When it starts, such as 2027-03-01T19:30:00+01:00.")
    private @Nullable OffsetDateTime at;

    @Option(names = "--in-s", description = "In how many seconds it starts.")
    private @Nullable Integer inS;

    @Option(
        names = "--name",
        description = "By which its tickets are sold; by default, a random one.")
    private @Nullable String name;

    @Option(
        names = "--lobby-s",
        description =
            "How long before the start viewers are let in, from 5 to 7200; 600 by default.")
    private @Nullable Integer lobbyS;

    @Option(
        names = "--private",
        description = "It is not listed, and sites do not fetch its show beforehand.")
    private boolean unlisted;

    @Override
    List<Showing> ask(OriginClient origins, OperatorClient client) throws IOException {
      if ((at == null) == (inS == null)) {
        throw new BadInputException("give either --at or --in-s");
      }
      if (!unlisted) {
        try (ControlClient log = new ControlClient(origins.cluster())) {
          log.require(Format.OF_0_7, "a public showing");
        }
      }
      // Named here, so that a second origin cannot schedule it a second time.
      String named = Objects.requireNonNullElseGet(name, () -> UUID.randomUUID().toString());
      ShowingOffice.Plan plan =
          new ShowingOffice.Plan(show, named, at == null ? null : at.toInstant(), inS, lobbyS);
      String path =
          (unlisted ? ShowingOffice.PRIVATE_PATH : ShowingOffice.PATH) + changeId(origins);
      Showing scheduled =
          changeAtAny(
              origins,
              "schedule the showing",
              OriginClient.unknown(show),
              id -> client.post(id, path, plan, Showing.class));
      return List.of(scheduled);
    }
  }

  @Command(name = "list", description = "Lists the showings that are not private.")
  static final class Listing extends Lister {
    @Override
    List<Showing> ask(OriginClient origins, OperatorClient client) throws IOException {
      Showing[] all =
          NodePoll.any(
              origins.cluster().origins(),
              id -> client.get(id, ShowingOffice.PATH, Showing[].class));
      return List.of(all);
    }
  }

  @Command(name = "cancel", description = "Cancels a showing, which ends its tickets and viewings.")
  static final class Cancel extends Action<String> {
    @Parameters(index = "1", paramLabel = "NAME", description = "The showing's name.")
    private String name;

    @Override
    String ask(OriginClient origins, OperatorClient client) throws IOException {
      Showing.checkName(name);
      String path = ShowingOffice.PATH + "/" + name + changeId(origins);
      changeAtAny(
          origins,
          "cancel the showing",
          OriginClient.unknownShowing(name),
          id -> client.call(id, "DELETE", path, new byte[0]));
      return name + " is cancelled.";
    }

    /**
     * A site that is cut off goes on with the showing, and so does one that starts beside a cut-off
     * origin.
     */
    @Override
    int report(String answer, ClusterFile cluster) {
      AccessClient.Delivery delivery;
      try (ControlClient log = new ControlClient(cluster)) {
        long index = log.readIndex().join();
        delivery =
            AccessClient.confirmEverywhere(
                clusterFile.readCommitted(), AccessReport.TIMEOUT, index, List.of());
      } catch (CompletionException e) {
        delivery =
            new AccessClient.Delivery(
                0, List.of(), List.of("any node: " + Causes.describe(e)), List.of());
      }
      return AccessReport.print(delivery, answer, spec.commandLine(), output);
    }
  }

  private static String changeId(OriginClient origins) {
    try (ControlClient log = new ControlClient(origins.cluster())) {
      return log.newChangeId().asQuery();
    }
  }

  /** An origin that gave no answer may yet propose the change. */
  private static <T> T changeAtAny(
      OriginClient origins, String job, BadInputException unknown, OriginClient.Call<T> call) {
    try {
      return origins.fromAny(job, unknown, call);
    } catch (IOException e) {
      throw new Outcome.Unknown(Causes.describe(e)).failure();
    }
  }
}
