package com.lumendome.system.cluster;

import static org.awaitility.Awaitility.await;

import com.lumendome.config.Role;
import com.lumendome.node.Node;
import com.lumendome.origin.OriginServer;
import com.lumendome.origin.sales.TicketOffice;
import com.lumendome.origin.storage.FolderStorage;
import com.lumendome.s3.S3Storage;
import com.lumendome.transport.client.OperatorClient;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** Starts origins in this process, and buys from them. */
public final class Origins {
  private Origins() {}

  public static Node start(Path clusterFile, String id) throws IOException {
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
  public static void awaitCatalogue(Node origin) {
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
  public static String sold(OperatorClient operator, String origin, String show)
      throws IOException {
    TicketOffice.Order order = new TicketOffice.Order(show, List.of("ann"), null);
    return operator.post(origin, TicketOffice.ISSUE_PATH, order, TicketOffice.Issued.class).show();
  }
}
