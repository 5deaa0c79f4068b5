package com.lumendome.lab.run;

import com.lumendome.config.ClusterFile;
import com.lumendome.lab.run.net.RunNetwork;
import com.lumendome.lab.run.os.Children;
import com.lumendome.lab.scenario.Scenario;
import com.lumendome.transport.client.OperatorClient;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** A cluster that is running on this machine, and the handles on it. */
public record Rig(
    RunFolder folder,
    ClusterFile cluster,
    RunNetwork network,
    OperatorClient operator,
    Map<String, NodeProcess> nodes,
    Children children,
    Alarm alarm) {
  /** Whether the node is on this machine. */
  public boolean has(String id) {
    return nodes.containsKey(id);
  }

  /** In good order, so that each site writes the end of its record. */
  void stopSites(Scenario scenario) throws IOException, InterruptedException {
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      nodes.keySet().stream()
          .filter(scenario::isSite)
          .forEach(id -> threads.execute(node(id)::stop));
    }
    alarm.sleep(Duration.ZERO);
  }

  public NodeProcess node(String id) {
    return Objects.requireNonNull(nodes.get(id), id);
  }
}
