package com.lumendome.node.tickets;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.lumendome.node.Node;
import com.lumendome.node.config.ClusterFile;
import com.lumendome.node.config.LocalCluster;
import com.lumendome.node.config.Role;
import com.lumendome.node.http.Access;
import com.lumendome.node.http.HttpError;
import com.lumendome.node.http.OperatorClient;
import com.lumendome.node.http.Response;
import com.lumendome.node.tickets.AccessChanges.Confirmation;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node that a command calls stopped must have its first round of news still before it. */
class StartingNodeTest {
  private static final Duration WAIT = Duration.ofSeconds(30);

  /** Time for the wrong thing to happen. The right outcome does not depend on it. */
  private static final Duration CHANCE = Duration.ofSeconds(2);

  @TempDir Path folder;

  private ClusterFile cluster;
  private Node origin;
  private Node registrar;

  @BeforeEach
  void open() throws IOException {
    Path file = folder.resolve("cluster.yaml");
    cluster = LocalCluster.create(file, 1);
    origin = new Node(file, "origin1", Role.ORIGIN);
    registrar = new Node(file, "registrar1", Role.REGISTRAR);
  }

  @AfterEach
  void close() {
    origin.close();
    registrar.close();
  }

  @Test
  void itAsksForNewsOnlyOnceItsPortIsOpen() throws IOException {
    AtomicBoolean asked = new AtomicBoolean();
    registrar
        .routes()
        .get(
            AccessGossip.PATH,
            Access.NODE,
            _ -> {
              asked.set(true);
              throw new HttpError(503, "it has no news");
            });
    registrar.start();

    SharedAccess.install(origin);
    await().during(CHANCE).atMost(WAIT).untilFalse(asked);

    origin.start();
    await().atMost(WAIT).untilTrue(asked);
  }

  @Test
  void itIsNotCalledStoppedIfItStartedBeforeTheOthersHadTheChange() throws IOException {
    SharedAccess.install(origin);
    registrar
        .routes()
        .post(
            SharedAccess.OPERATOR_PATH,
            Access.OPERATOR,
            _ -> {
              await().pollDelay(CHANCE).atMost(WAIT).until(() -> true);
              origin.start();
              return Response.json(new Confirmation(AccessRules.NONE, 0, null, null));
            });
    registrar.start();

    try (OperatorClient operator = new OperatorClient(cluster, WAIT)) {
      AccessClient.Delivery delivery =
          new AccessClient(cluster, operator)
              .send(serial -> AccessRules.ofViewer("ann", serial), 1);

      assertThat(delivery.down()).containsExactly("origin2", "s1");
    }
  }
}
