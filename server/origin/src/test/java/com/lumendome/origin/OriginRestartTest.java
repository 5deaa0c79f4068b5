package com.lumendome.origin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.lumendome.node.Node;
import com.lumendome.node.config.ClusterFile;
import com.lumendome.node.config.LocalCluster;
import com.lumendome.node.config.Role;
import com.lumendome.node.files.Folders;
import com.lumendome.node.http.HttpError;
import com.lumendome.node.http.OperatorClient;
import com.lumendome.node.keys.Keys;
import com.lumendome.node.keys.TicketKeys;
import com.lumendome.node.keys.Tickets;
import com.lumendome.node.tickets.AccessRules;
import com.lumendome.node.tickets.SharedAccess;
import com.lumendome.testing.KnownBug;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An origin starts, and its files say less than the access rules do. */
class OriginRestartTest {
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

  @Test
  void aTitleThatItWhollyLacksIsNotCalledUnknown() throws IOException {
    startAndSell("encore");
    Folders.delete(cluster.settings().shows().resolve(id));

    assertThatThrownBy(() -> startAndSell("encore"))
        .isInstanceOfSatisfying(HttpError.class, e -> assertThat(e.status()).isEqualTo(503));
    assertThatThrownBy(() -> startAndSell("other"))
        .isInstanceOfSatisfying(HttpError.class, e -> assertThat(e.status()).isEqualTo(404));
  }

  @Test
  @KnownBug(journal = "new-origin-says-404-while-alone", failsWith = "the status of the sale")
  void norIsItByAnOriginThatHasLostItsRulesToo() throws IOException {
    startAndSell("encore");
    Folders.delete(cluster.settings().shows().resolve(id));
    Folders.delete(cluster.settings().data().resolve("origin1"));

    HttpError refusal = catchThrowableOfType(HttpError.class, () -> startAndSell("encore"));
    assertThat(refusal.status()).as("the status of the sale").isEqualTo(503);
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

  private String startAndSell(String title) throws IOException {
    try (Node origin = new Node(file, "origin1", Role.ORIGIN);
        OperatorClient operator = new OperatorClient(cluster, Duration.ofSeconds(30))) {
      OriginServer.install(origin);
      origin.start();
      TicketOffice.Order order = new TicketOffice.Order(title, List.of("ann"), null);
      return operator
          .post("origin1", TicketOffice.ISSUE_PATH, order, TicketOffice.Issued.class)
          .tickets()
          .getFirst();
    }
  }
}
