package com.lumendome.cli.cluster;

import com.lumendome.cli.common.ExitStatus;
import com.lumendome.config.ClusterFile;
import com.lumendome.node.Node;
import com.lumendome.transport.http.Access;
import com.lumendome.transport.http.Response;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Lets the operator end a node, which its supervisor then starts again. */
public final class RestartRoute {
  public static final String PATH = "/v1/restart";

  /** For the answer to leave before the process does. */
  private static final Duration PARTING = Duration.ofMillis(300);

  private static final Logger LOG = LoggerFactory.getLogger(RestartRoute.class);

  private RestartRoute() {}

  /** The node ends as it does for SIGTERM, so a site drains first. */
  public static void addTo(Node node, Path file) {
    node.routes()
        .post(
            PATH,
            Access.OPERATOR,
            _ -> {
              // With a bad file or key it would not come back.
              StartChecks.checkRestart(
                  node, ClusterFile.read(file).under(node.lastMapHeard(), file));
              LOG.info("the operator has asked for a restart");
              CompletableFuture.delayedExecutor(
                      PARTING.toMillis(), TimeUnit.MILLISECONDS, Thread::startVirtualThread)
                  .execute(() -> System.exit(ExitStatus.OK));
              return Response.text("restarting");
            });
  }
}
