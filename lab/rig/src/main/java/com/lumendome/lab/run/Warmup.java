package com.lumendome.lab.run;

import com.lumendome.config.ClusterFile;
import com.lumendome.lab.crowd.HistoryUploader;
import com.lumendome.lab.run.shows.WarmDisks;
import com.lumendome.lab.scenario.Scenario;
import com.lumendome.origin.OriginClient;
import com.lumendome.origin.OriginServer;
import com.lumendome.origin.storage.FolderStorage;
import com.lumendome.origin.storage.UnfinishedShow;
import com.lumendome.transport.client.OperatorClient;
import com.lumendome.transport.http.HttpError;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;

/**
 * Brings a cluster that has just started to the state in which its run begins.
 *
 * @param alarm ends any wait here if the run has failed meanwhile
 */
record Warmup(
    Scenario scenario,
    ClusterFile cluster,
    OperatorClient operator,
    RunListener listener,
    Alarm alarm) {
  private static final Duration POLL = Duration.ofMillis(100);

  /** For the next node to be ready, however many there are. */
  private static final Duration PATIENCE = Duration.ofSeconds(90);

  void run() throws IOException, InterruptedException {
    awaitNodes();
    awaitShows();
    int earlierViewers = scenario.shows().stream().mapToInt(show -> show.history().size()).sum();
    if (earlierViewers > 0) {
      listener.step("Uploading the traces of " + earlierViewers + " earlier viewers");
      HistoryUploader.upload(scenario, cluster);
    }
    if (scenario.backend().cache().warm() && !WarmDisks.areNeededFor(scenario)) {
      listener.step("Warming the sites' caches");
      warmCaches();
    }
  }

  void awaitNodes() throws IOException, InterruptedException {
    for (String node : scenario.nodes()) {
      awaitReady(node);
    }
  }

  private void awaitReady(String node) throws IOException, InterruptedException {
    Instant deadline = Instant.now().plus(PATIENCE);
    while (true) {
      try {
        operator.call(node, "GET", "/ready", new byte[0]);
        return;
      } catch (IOException | HttpError why) {
        if (Instant.now().isAfter(deadline)) {
          throw new IOException(
              "%s was not ready within %d s: %s"
                  .formatted(node, PATIENCE.toSeconds(), why.getMessage()),
              why);
        }
      }
      alarm.sleep(POLL);
    }
  }

  /** An origin checks every file of a new show before it commits it. */
  private void awaitShows() throws IOException, InterruptedException {
    OriginClient origins = new OriginClient(cluster, operator);
    while (origins.unfinished().unfinished().stream()
        .anyMatch(show -> UnfinishedShow.BEING_CHECKED.equals(show.damage()))) {
      alarm.sleep(POLL);
    }
  }

  private void warmCaches() throws IOException, InterruptedException {
    String origin = cluster.origins().getFirst().id();
    List<FolderStorage.Show> shelf =
        List.of(operator.get(origin, OriginServer.SHOWS_PATH, FolderStorage.Show[].class));
    Set<Map.Entry<String, String>> wanted =
        scenario
            .warmViewers()
            .map(viewer -> Map.entry(viewer.site(), viewer.show()))
            .collect(Collectors.toSet());
    Instant deadline = Instant.now().plus(PATIENCE);
    for (long leftBefore = -1; !wanted.isEmpty(); alarm.sleep(POLL)) {
      long left = 0;
      for (Map.Entry<String, String> showAtSite : new ArrayList<>(wanted)) {
        String path =
            "/v1/warm/" + FolderStorage.find(shelf, showAtSite.getValue()).orElseThrow().id();
        JsonNode progress = operator.post(showAtSite.getKey(), path, Map.of(), JsonNode.class);
        long itsLeft = progress.required("total").asLong() - progress.required("done").asLong();
        left += itsLeft;
        if (itsLeft == 0) {
          wanted.remove(showAtSite);
        }
      }
      if (left != leftBefore) {
        leftBefore = left;
        deadline = Instant.now().plus(PATIENCE);
      } else if (Instant.now().isAfter(deadline)) {
        throw new IOException("warming has stopped with " + left + " segments to go");
      }
    }
  }
}
