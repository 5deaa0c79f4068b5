package com.lumendome.origin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.lumendome.node.Node;
import com.lumendome.node.config.ClusterFile;
import com.lumendome.node.config.LocalCluster;
import com.lumendome.node.config.Role;
import com.lumendome.node.http.Access;
import com.lumendome.node.http.OperatorClient;
import com.lumendome.node.http.Request;
import com.lumendome.node.http.Response;
import com.lumendome.node.keys.Ticket;
import com.lumendome.node.tickets.Receipt;
import com.lumendome.node.tickets.ReceiptLog;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the operator orders for a viewer who has been revoked, from origins that sign nothing. */
class ReceiptOrdersTest {
  /** As long as a name can be, and twice that in JSON. */
  private static final String VIEWER = "\"".repeat(Ticket.MAX_VIEWER_BYTES);

  private static final Receipt RECEIPT = new Receipt(VIEWER, 1_800_000_000_000L);

  /** As version 0.4.0 reads it. */
  record OldOrder(String show, List<String> viewers, @Nullable Integer lifeS) {}

  @TempDir Path folder;

  private final List<Node> origins = new ArrayList<>();
  private ClusterFile cluster;
  private OperatorClient operator;

  @BeforeEach
  void revoke() throws IOException {
    cluster = LocalCluster.create(folder.resolve("cluster.yaml"), 1);
    operator = new OperatorClient(cluster, Duration.ofSeconds(30));
    ReceiptLog.of(cluster).add(RECEIPT);
  }

  @AfterEach
  void stop() {
    operator.close();
    origins.forEach(Node::close);
  }

  @Test
  void theLongestNamesAndTheirReceiptsFitInItsOrders() throws IOException {
    start("origin1", ReceiptOrdersTest::sellTheReceipts);

    assertThat(buy(TicketOffice.MAX_BATCH))
        .hasSize(TicketOffice.MAX_BATCH)
        .containsOnly(RECEIPT.text());
  }

  @Test
  void anOriginThatKnowsNoReceiptsSellsOnlyIfNoOtherDoes() throws IOException {
    start("origin1", request -> request.json(OldOrder.class).viewers());
    assertThat(buy(1)).containsExactly(VIEWER);

    start("origin2", ReceiptOrdersTest::sellTheReceipts);
    assertThat(buy(1)).containsExactly(RECEIPT.text());
  }

  @Test
  void aReceiptThatIsRefusedIsNotLeftOut() throws IOException {
    start(
        "origin1",
        request -> {
          if (request.json(TicketOffice.Order.class).after() != null) {
            throw new BadInputException("the receipt is wrong");
          }
          return List.of("a ticket");
        });

    assertThatThrownBy(() -> buy(1)).hasMessageContaining("the receipt is wrong");
  }

  private static List<String> sellTheReceipts(Request request) {
    TicketOffice.Order order = request.json(TicketOffice.Order.class);
    return Objects.requireNonNull(order.viewers()).stream()
        .map(viewer -> String.valueOf(Objects.requireNonNull(order.after()).get(viewer)))
        .toList();
  }

  private List<String> buy(int tickets) throws IOException {
    return new OriginClient(cluster, operator)
        .tickets(Digest.ZERO.toString(), Collections.nCopies(tickets, VIEWER), null);
  }

  private void start(String id, Function<Request, List<String>> sale) throws IOException {
    Node origin = new Node(folder.resolve("cluster.yaml"), id, Role.ORIGIN);
    origins.add(origin);
    origin
        .routes()
        .post(
            TicketOffice.ISSUE_PATH,
            Access.TICKETS,
            request ->
                Response.json(
                    new TicketOffice.Issued(Digest.ZERO.toString(), sale.apply(request))));
    origin.start();
  }
}
