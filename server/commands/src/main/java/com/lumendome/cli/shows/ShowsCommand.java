package com.lumendome.cli.shows;

import com.lumendome.cli.common.ClusterArgument;
import com.lumendome.cli.common.ExitStatus;
import com.lumendome.cli.common.JsonOption;
import com.lumendome.config.ClusterFile;
import com.lumendome.node.ops.Table;
import com.lumendome.origin.OriginClient;
import com.lumendome.origin.publishing.LocalLeftovers;
import com.lumendome.origin.storage.FolderStorage;
import com.lumendome.tickets.AccessClient;
import com.lumendome.transport.client.NodePoll;
import com.lumendome.transport.client.OperatorClient;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

@Command(name = "shows", description = "Lists the shows that origins serve, the newest first.")
public final class ShowsCommand implements Callable<Integer> {
  @Mixin private ClusterArgument clusterFile;
  @Mixin private JsonOption output;

  @Spec private CommandSpec spec;

  private record Listed(
      String title, int seconds, Instant published, List<String> origins, String id) {}

  @Override
  public Integer call() throws IOException {
    ClusterFile cluster = clusterFile.readOrLastGood();
    List<Listed> listed = new ArrayList<>();
    Table table = new Table("TITLE", "SECONDS", "PUBLISHED", "ORIGINS", "ID");
    try (OperatorClient client = new OperatorClient(cluster, Duration.ofSeconds(5))) {
      OriginClient origins = new OriginClient(cluster, client);
      PrintWriter err = spec.commandLine().getErr();
      LocalLeftovers.Search local = new LocalLeftovers(cluster, clusterFile.path()).find();
      print(local, "");
      CompletableFuture<List<NodePoll.Answer<LocalLeftovers.Search>>> drafts =
          CompletableFuture.supplyAsync(origins::drafts, Thread::startVirtualThread);
      CompletableFuture<OriginClient.Sightings> unfinished =
          CompletableFuture.supplyAsync(origins::unfinished, Thread::startVirtualThread);
      CompletableFuture<AccessClient.Survey> survey =
          CompletableFuture.supplyAsync(
              new AccessClient(cluster, client)::survey, Thread::startVirtualThread);
      OriginClient.Holdings holdings = origins.holdings();
      SoldVersion.among(holdings.versions(), survey.join())
          .forEach(sold -> err.println("lumen: " + sold.notice()));
      if (!holdings.current()) {
        err.println("lumen: no origin reaches the control log, so this is what they last knew");
      }
      holdings
          .silent()
          .values()
          .forEach(cause -> err.println("lumen: this lacks the shows of " + cause));
      unfinished
          .join()
          .unfinished()
          .forEach(show -> err.println("lumen: " + show.notice("the origins' storage")));
      unfinished.join().silent().entrySet().stream()
          .filter(origin -> !holdings.silent().containsKey(origin.getKey()))
          .forEach(
              origin ->
                  err.println("lumen: this lacks the unfinished shows of " + origin.getValue()));
      for (NodePoll.Answer<LocalLeftovers.Search> answer : drafts.join()) {
        LocalLeftovers.Search far = answer.value();
        if (far == null && !holdings.silent().containsKey(answer.node().id())) {
          err.println("lumen: this lacks the unfinished shows of " + answer.failure());
        } else if (far != null && !local.includes(far)) {
          print(far, answer.node().id() + "'s ");
        }
      }
      for (OriginClient.Holding holding : holdings.shows()) {
        FolderStorage.Show show = holding.show();
        listed.add(
            new Listed(
                show.title(), show.seconds(), show.published(), holding.origins(), show.id()));
        table.row(
            show.title(),
            String.valueOf(show.seconds()),
            show.published().truncatedTo(ChronoUnit.SECONDS).toString(),
            String.join(",", holding.origins()),
            show.id().toString());
      }
    }
    output.print(listed, table.listing());
    return ExitStatus.OK;
  }

  private void print(LocalLeftovers.Search search, String whose) {
    PrintWriter err = spec.commandLine().getErr();
    search
        .unreadable()
        .forEach(why -> err.println("lumen: this lacks the unfinished shows in " + whose + why));
    search
        .found()
        .forEach(left -> err.println("lumen: " + left.show().notice(whose + left.folder())));
  }
}
