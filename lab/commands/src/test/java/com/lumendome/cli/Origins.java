package com.lumendome.cli;

import static org.awaitility.Awaitility.await;

import com.lumendome.node.Node;
import com.lumendome.node.config.Role;
import com.lumendome.node.http.OperatorClient;
import com.lumendome.origin.FolderStorage;
import com.lumendome.origin.OriginServer;
import com.lumendome.origin.TicketOffice;
import com.lumendome.store.S3Storage;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** Starts origins in this process, and buys from them. */
final class Origins {
  private Origins() {}

  static Node start(Path clusterFile, String id) throws IOException {
    Node node = new Node(clusterFile, id, Role.ORIGIN);
    node.cluster()
        .settings()
        .store()
        .s3()
        .ifPresentOrElse(
            bucket -> OriginServer.install(node, node.own(S3Storage.quick(bucket, node.keys()))),
            () -> OriginServer.install(node));
    node.start();
    return node;
  }

  /** Until it reaches the control log, and has published what it found. */
  static void awaitCatalogue(Node origin) {
    try (OperatorClient operator = new OperatorClient(origin.cluster(), Duration.ofSeconds(15))) {
      await()
          .atMost(Duration.ofSeconds(50))
          .ignoreExceptions()
          .until(
              () ->
                  operator.get(origin.id(), OriginServer.SHOWS_PATH, FolderStorage.Show[].class)
                      != null);
    }
  }

  /** The id of the show that was sold. */
  static String sold(OperatorClient operator, String origin, String show) throws IOException {
    TicketOffice.Order order = new TicketOffice.Order(show, List.of("ann"), null);
    return operator.post(origin, TicketOffice.ISSUE_PATH, order, TicketOffice.Issued.class).show();
  }
}
