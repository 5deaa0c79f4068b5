package com.lumendome.cli.access;

import com.lumendome.cli.common.AccessReport;
import com.lumendome.cli.common.ClusterArgument;
import com.lumendome.cli.common.ExitStatus;
import com.lumendome.config.ClusterFile;
import com.lumendome.config.Member;
import com.lumendome.control.Format;
import com.lumendome.control.LogUnavailableException;
import com.lumendome.control.client.ControlClient;
import com.lumendome.control.history.Generation;
import com.lumendome.keys.FirstRegistrars;
import com.lumendome.keys.KeyMaker;
import com.lumendome.keys.Keys;
import com.lumendome.keys.Privilege;
import com.lumendome.keys.TicketAlgorithm;
import com.lumendome.keys.TicketKeys;
import com.lumendome.media.BadInputException;
import com.lumendome.state.access.AccessChange.KeysRetired;
import com.lumendome.state.map.KnownMap;
import com.lumendome.tickets.AccessClient;
import com.lumendome.transport.client.OperatorClient;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "keys",
    description = "Makes and replaces keys. Running nodes take them up within a second.")
public final class KeysCommand {
  @Spec private CommandSpec spec;

  @Command(
      description =
          "Makes the certificates and credentials that are missing, or all keys if there are none.")
  void issue(@Mixin ClusterArgument clusterFile) throws IOException {
    ClusterFile cluster = read(clusterFile);
    spec.commandLine().getOut().println("New certificates: " + ids(KeyMaker.issueMissing(cluster)));
    sayWhatIsLeft(cluster);
  }

  @Command(
      name = "rotate-nodes",
      description = "Gives nodes new keys, and certificates for their present addresses.")
  void rotateNodes(
      @Mixin ClusterArgument clusterFile,
      @Parameters(index = "1..*", paramLabel = "ID", description = "The nodes; by default, all.")
          @Nullable List<String> only)
      throws IOException {
    ClusterFile cluster = read(clusterFile);
    List<Member> members =
        only == null ? cluster.members() : only.stream().map(cluster::member).toList();
    for (Member member : members) {
      maker(cluster).issue(member);
    }
    spec.commandLine().getOut().println("New certificates: " + ids(members));
    sayWhatIsLeft(cluster);
  }

  @Command(
      name = "rotate-tickets",
      description = "Adds a ticket key. Tickets already issued stay valid.")
  void rotateTickets(
      @Mixin ClusterArgument clusterFile,
      @Option(
              names = "--after-s",
              defaultValue = "300",
              paramLabel = "SECONDS",
              description =
                  "How long origins hold it before they sign with it, so that it reaches every edge first; default ${DEFAULT-VALUE}.")
          int afterS,
      @Option(
              names = "--algorithm",
              paramLabel = "RS256|ES256",
              description = "ES256 signs far faster. By default, that of the last key.")
          @Nullable TicketAlgorithm algorithm)
      throws IOException {
    ClusterFile cluster = read(clusterFile);
    TicketKeys keys = ticketKeys(cluster);
    Duration delay = seconds("--after-s", afterS);
    String id = algorithm == null ? keys.add(delay) : keys.add(delay, algorithm);
    spec.commandLine()
        .getOut()
        .println("Origins sign with ticket key " + id + " " + afterS + " s after it reaches them.");
    sayWhatIsLeft(cluster);
  }

  @Command(
      name = "retire-tickets",
      description = "Retires the ticket keys that no longer sign, once their tickets have expired.")
  int retireTickets(
      @Mixin ClusterArgument clusterFile,
      @Option(
              names = "--idle-s",
              paramLabel = "SECONDS",
              description =
                  "Only keys that have not signed for this long; by default, ticket_life_s. 0 is for a leaked key: it ends their tickets and viewings at once.")
          @Nullable Integer idleS)
      throws IOException {
    KnownMap map = clusterFile.readCommitted();
    ClusterFile cluster = map.cluster();
    Duration idle = seconds("--idle-s", idleS != null ? idleS : cluster.settings().ticketLifeS());
    PrintWriter out = spec.commandLine().getOut();
    if (idle.isZero()) {
      out.println("Retired ticket keys: " + list(ticketKeys(cluster).dropIdle()));
      return commitRetirements(cluster);
    }
    map.orRefuse("nothing was retired");
    AccessClient.Survey survey;
    try (OperatorClient client = new OperatorClient(cluster, AccessReport.TIMEOUT)) {
      survey =
          new AccessClient(cluster, client)
              .surveyIn(generationOfLog(cluster))
              .forKeys(ticketKeys(cluster).madeAt());
    }
    TicketKeys.Retirement done = ticketKeys(cluster).retire(idle, survey::mayHaveTickets);
    out.println("Retired ticket keys: " + list(done.retired()));
    if (done.retired().isEmpty() && done.keptForTickets().isEmpty()) {
      out.println(
          "No key was replaced "
              + idle.toSeconds()
              + " s ago or more; see 'lumen keys rotate-tickets' and --idle-s.");
    }
    for (String key : done.keptForTickets()) {
      out.println("Kept " + key + ": " + whyKept(key, survey) + ".");
    }
    return commitRetirements(cluster);
  }

  /** Without the log no origin counts as up to date, so every key is kept. */
  private static Optional<Generation> generationOfLog(ClusterFile cluster) {
    try (ControlClient log = new ControlClient(cluster)) {
      return Optional.of(log.generation());
    } catch (LogUnavailableException e) {
      return Optional.empty();
    }
  }

  /** The files act at once, and the log also at nodes that miss them, or lose them in a restore. */
  private int commitRetirements(ClusterFile cluster) throws IOException {
    sayWhatIsLeft(cluster);
    TicketKeys keys = ticketKeys(cluster);
    try (ControlClient log = new ControlClient(cluster)) {
      for (KeysRetired change :
          List.of(new KeysRetired(keys.dropped(), true), new KeysRetired(keys.retired(), false))) {
        if (!change.ids().isEmpty()) {
          log.require(Format.OF_0_7, "that");
          change.proposeTo(log).join().orThrow();
        }
      }
    } catch (LogUnavailableException e) {
      spec.commandLine()
          .getErr()
          .println(
              "lumen: the key files are changed, but the control log may not have the retirement: %s. Run this again, or a node with older files takes those keys' tickets"
                  .formatted(e.getMessage()));
      return ExitStatus.FAILED;
    }
    return ExitStatus.OK;
  }

  private static String whyKept(String key, AccessClient.Survey survey) {
    if (survey.originTime().isEmpty()) {
      return "not every origin has answered how long its tickets last";
    }
    Optional<String> signer = survey.signerOf(key);
    if (signer.isPresent()) {
      return signer.get()
          + " does not sign with a newer key yet; see that its machine has the new keys";
    }
    String ifLost =
        survey.isKeptForLostSales(key) ? ", if a restore has lost the record of a sale" : "";
    return survey.mayHaveTickets(key)
        ? "its tickets last until " + Instant.ofEpochSecond(survey.keptUntilS(key)) + ifLost
        : "version 0.2 may have sold tickets with it, which last up to 7 days";
  }

  @Command(
      name = "rotate-operator",
      description = "Replaces the operator credential, or that for metrics or tickets.")
  void rotateOperator(
      @Mixin ClusterArgument clusterFile,
      @Option(
              names = "--credential",
              defaultValue = "operator",
              paramLabel = "WHICH",
              description = "One of ${COMPLETION-CANDIDATES}; default ${DEFAULT-VALUE}.")
          Privilege privilege,
      @Option(
              names = "--keep-old",
              description = "Nodes take the old one too, until 'keys retire-operator'.")
          boolean keepsOld)
      throws IOException {
    ClusterFile cluster = read(clusterFile);
    KeyMaker maker = maker(cluster);
    Path file = keepsOld ? maker.addToken(privilege) : maker.replaceToken(privilege);
    spec.commandLine().getOut().println("The new credential is in " + file);
    sayWhatIsLeft(cluster);
  }

  @Command(
      name = "retire-operator",
      description = "Ends the credentials that 'rotate-operator --keep-old' has kept.")
  void retireOperator(
      @Mixin ClusterArgument clusterFile,
      @Option(
              names = "--credential",
              defaultValue = "operator",
              paramLabel = "WHICH",
              description = "One of ${COMPLETION-CANDIDATES}; default ${DEFAULT-VALUE}.")
          Privilege privilege)
      throws IOException {
    ClusterFile cluster = read(clusterFile);
    spec.commandLine()
        .getOut()
        .println("Retired credentials: " + maker(cluster).retireTokens(privilege));
    sayWhatIsLeft(cluster);
  }

  @Command(
      name = "first-registrars",
      description = "Lets the cluster file's first registrar group replace the former one.")
  void firstRegistrars(
      @Mixin ClusterArgument clusterFile,
      @Option(
              names = "--former-group-is-stopped",
              description = "Says that none of the former group's processes runs, or will again.")
          boolean stopped)
      throws IOException {
    if (!stopped) {
      throw new BadInputException(
          "stop every registrar of the former first group, then add --former-group-is-stopped");
    }
    ClusterFile cluster = read(clusterFile);
    FirstRegistrars.adopt(cluster);
    spec.commandLine()
        .getOut()
        .println("The first registrars are " + ids(cluster.registrarGroups().getFirst()) + ".");
    sayWhatIsLeft(cluster);
  }

  @Command(description = "Copies the keys that some nodes need, and no others, for their machine.")
  void export(
      @Mixin ClusterArgument clusterFile,
      @Parameters(
              index = "1..*",
              paramLabel = "ID",
              description = "The nodes. By default all, with a folder in FOLDER for each host.")
          @Nullable List<String> only,
      @Option(names = "--out", required = true, paramLabel = "FOLDER", description = "Where to.")
          Path out)
      throws IOException {
    ClusterFile cluster = read(clusterFile);
    if (only != null) {
      export(cluster, only.stream().map(cluster::member).toList(), out);
      return;
    }
    Map<String, List<Member>> byHost =
        cluster.members().stream()
            .collect(
                Collectors.groupingBy(
                    node -> node.address().host(), TreeMap::new, Collectors.toList()));
    for (Map.Entry<String, List<Member>> host : byHost.entrySet()) {
      export(cluster, host.getValue(), out.resolve(host.getKey()));
    }
  }

  private void export(ClusterFile cluster, List<Member> members, Path out) throws IOException {
    for (Path file : maker(cluster).export(members, out)) {
      spec.commandLine().getOut().println("Deleted " + file + ", which these nodes do not need.");
    }
    spec.commandLine().getOut().println(out + " now holds the keys of " + ids(members));
  }

  private void sayWhatIsLeft(ClusterFile cluster) {
    if (!cluster.members().stream().allMatch(node -> node.address().isLoopback())) {
      spec.commandLine()
          .getErr()
          .println(
              "Other machines keep their old keys until you run 'lumen keys export' and copy the new ones there.");
    }
  }

  private static ClusterFile read(ClusterArgument clusterFile) {
    ClusterFile cluster = clusterFile.readWithEdit();
    clusterFile.sayIfAlone();
    return cluster;
  }

  private static KeyMaker maker(ClusterFile cluster) {
    return new KeyMaker(cluster, InstantSource.system());
  }

  private static TicketKeys ticketKeys(ClusterFile cluster) {
    return new TicketKeys(new Keys(cluster.settings().keys()), InstantSource.system());
  }

  private static Duration seconds(String option, int value) {
    if (value < 0) {
      throw new BadInputException(option + " cannot be negative");
    }
    return Duration.ofSeconds(value);
  }

  private static String ids(List<Member> members) {
    return list(members.stream().map(Member::id).toList());
  }

  private static String list(List<String> names) {
    return names.isEmpty() ? "none" : String.join(", ", names);
  }
}
