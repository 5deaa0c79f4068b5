package com.lumendome.origin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.awaitility.Awaitility.await;

import com.lumendome.node.Node;
import com.lumendome.node.config.ClusterFile;
import com.lumendome.node.config.LocalCluster;
import com.lumendome.node.config.Member;
import com.lumendome.node.config.Role;
import com.lumendome.node.files.Folders;
import com.lumendome.node.http.HttpError;
import com.lumendome.node.http.OperatorClient;
import com.lumendome.node.keys.Keys;
import com.lumendome.node.keys.TicketKeys;
import com.lumendome.node.keys.Tickets;
import com.lumendome.node.tickets.AccessRules;
import com.lumendome.node.tickets.SharedAccess;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An origin starts, and its files say less than the access rules do. */
class OriginRestartTest {
  private static final Duration WAIT = Duration.ofSeconds(30);

  private final List<Node> registrars = new ArrayList<>();
  private Path file;
  private ClusterFile cluster;
  private String id;

  @BeforeEach
  void publish(@TempDir Path folder) throws IOException {
    file = folder.resolve("cluster.yaml");
    cluster = LocalCluster.create(file, 1);
    id =
        new Publisher(cluster.settings().shows())
            .publish("encore", 1, 1, 0.01, _ -> {})
            .id()
            .toString();
  }

  @AfterEach
  void stop() {
    registrars.forEach(Node::close);
  }

  @Test
  void aTitleThatItWhollyLacksIsNotCalledUnknown() throws IOException {
    startAndSell("encore");
    Folders.delete(cluster.settings().shows().resolve(id));

    startRegistrars();
    try (Node origin = startOrigin()) {
      await().atMost(WAIT).until(() -> refusal(origin, "other").status() == 404);
      for (String show : List.of("encore", id)) {
        assertThat(refusal(origin, show).status()).isEqualTo(503);
        assertThat(refusal(origin, show)).hasMessageContaining("this origin lacks");
      }
    }
  }

  @Test
  void norIsItByAnOriginThatHasLostItsRulesToo() throws IOException {
    startAndSell("encore");
    Folders.delete(cluster.settings().shows().resolve(id));
    Folders.delete(cluster.settings().data().resolve("origin1"));

    try (Node origin = startOrigin()) {
      assertThat(refusal(origin, "encore").status()).isEqualTo(503);
      assertThat(refusal(origin, id).status()).isEqualTo(503);
    }
  }

  @Test
  void aKeyThatHasSignedIsNotDelayedAgainThoughItsFileIsNew() throws IOException {
    Keys keys = new Keys(cluster.settings().keys());
    String next = new TicketKeys(keys, InstantSource.system()).add(Duration.ofHours(1));
    Tickets reader = new Tickets(keys, InstantSource.system());
    assertThat(reader.verify(startAndSell("encore")).keyId()).isNotEqualTo(next);
    try (Node origin = new Node(file, "origin1", Role.ORIGIN)) {
      SharedAccess.install(origin)
          .merge(AccessRules.ofKeys(Map.of(next, new AccessRules.KeyUse("", 1))))
          .join();
    }

    assertThat(reader.verify(startAndSell("encore")).keyId()).isEqualTo(next);
  }

  private void startRegistrars() throws IOException {
    for (Member registrar : cluster.registrarGroups().getFirst()) {
      registrars.add(new Node(file, registrar.id(), Role.REGISTRAR));
      SharedAccess.install(registrars.getLast());
      registrars.getLast().start();
    }
  }

  private Node startOrigin() throws IOException {
    Node origin = new Node(file, "origin1", Role.ORIGIN);
    OriginServer.install(origin);
    origin.start();
    return origin;
  }

  private String startAndSell(String title) throws IOException {
    try (Node origin = startOrigin()) {
      return sell(origin, title);
    }
  }

  private HttpError refusal(Node origin, String show) {
    return catchThrowableOfType(HttpError.class, () -> sell(origin, show));
  }

  private String sell(Node origin, String show) throws IOException {
    try (OperatorClient operator = new OperatorClient(cluster, WAIT)) {
      TicketOffice.Order order = new TicketOffice.Order(show, List.of("ann"), null);
      return operator
          .post(origin.id(), TicketOffice.ISSUE_PATH, order, TicketOffice.Issued.class)
          .tickets()
          .getFirst();
    }
  }
}
