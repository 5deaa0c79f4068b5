package com.lumendome.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.lumendome.node.Node;
import com.lumendome.node.config.ClusterFile;
import com.lumendome.node.config.LocalCluster;
import com.lumendome.node.config.Member;
import com.lumendome.node.config.Role;
import com.lumendome.node.files.Folders;
import com.lumendome.node.http.Access;
import com.lumendome.node.http.OperatorClient;
import com.lumendome.node.http.Response;
import com.lumendome.node.tickets.AccessClient;
import com.lumendome.node.tickets.AccessRules;
import com.lumendome.node.tickets.SharedAccess;
import com.lumendome.origin.FolderStorage;
import com.lumendome.origin.OriginServer;
import com.lumendome.origin.UnfinishedShow;
import com.lumendome.origin.UnpublishMarks;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Unpublishing and publishing again while the origins are stopped, whatever the clocks say. */
class RepublishIT {
  private static final Duration WAIT = Duration.ofSeconds(60);
  private static final long DAY_MS = 86_400_000;

  @TempDir Path folder;
  private final List<Node> nodes = new ArrayList<>();
  private Path file;
  private ClusterFile cluster;
  private String id;

  @BeforeEach
  void publishWithOnlyARegistrarUp() throws IOException {
    file = folder.resolve("cluster.yaml");
    cluster = LocalCluster.create(file, 1);
    id = publish();
    startRegistrar();
  }

  @AfterEach
  void stop() {
    nodes.forEach(Node::close);
    nodes.clear();
  }

  @Test
  void theNewCopyStaysEvenIfNoNodeRanWhenItWasPublished() throws IOException {
    lumen(0, "unpublish", id);
    stop();
    publish();
    startRegistrar();
    assertTheShowStays();
  }

  @Test
  void theNewCopyStaysThoughTheUnpublishersClockWasAhead() throws IOException {
    try (OperatorClient client = new OperatorClient(cluster, WAIT)) {
      new AccessClient(cluster, client)
          .send(
              serial -> AccessRules.ofShows(Map.of(id, new AccessRules.Listing(serial, true, ""))),
              System.currentTimeMillis() + DAY_MS);
    }
    publish();
    assertTheShowStays();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theOldCopyGoesThoughThePublishersClockWasAhead(boolean originsRun) throws IOException {
    new UnpublishMarks(new FolderStorage(cluster.settings().shows()))
        .stamp(id, System.currentTimeMillis() + DAY_MS);
    if (originsRun) {
      startOrigins();
    }
    lumen(0, "unpublish", id);
    if (!originsRun) {
      startOrigins();
    }
    assertThat(lumen(0, "shows")).doesNotContain(id);
    await().atMost(WAIT).until(() -> !Files.exists(cluster.settings().shows().resolve(id)));
  }

  @Test
  void aCopyThatWasOnSaleGoesThoughItsClockWasAheadAndNothingCanReadIt() throws IOException {
    stampAhead();
    sellAndStopOrigins();

    unpublishFromAfar();

    startOrigins();
    assertThat(lumen(0, "shows")).doesNotContain(id);
  }

  @Test
  void aCopyThatOnlyClocksCallOlderThanItsUnpublishingIsKeptAndNamed() throws IOException {
    sellAndStopOrigins();
    unpublishOnAFastClockAndPublishWithNoNode();

    startOrigins();

    await()
        .atMost(WAIT)
        .untilAsserted(() -> assertThat(lumen(0, "shows")).contains(id + ") is kept off sale"));
    assertThat(cluster.settings().shows().resolve(id + "/0/5.pack")).exists();
    lumen(0, "unpublish", id);
    assertThat(cluster.settings().shows().resolve(id)).doesNotExist();
  }

  @Test
  void aCopyThatNobodyHasReadStaysOffSaleThoughItsClockWasAhead() throws IOException {
    stampAhead();
    unpublishFromAfar();

    startOrigins();

    assertThat(lumen(0, "shows"))
        .contains(id + ") is kept off sale")
        .doesNotContain("origin1,origin2  " + id);
    publish();
    assertThat(lumen(0, "shows")).contains("origin1,origin2  " + id).doesNotContain("off sale");
  }

  /** This site asks no node for news. A publish may be repeated, as it waits only briefly. */
  @Test
  void publishingTellsTheSitesOfAReturn() throws IOException {
    startOrigins();
    lumen(0, "unpublish", id);
    AtomicReference<AccessRules> told = new AtomicReference<>(AccessRules.NONE);
    Node site = new Node(file, cluster.sites().getFirst().id(), Role.EDGE);
    nodes.add(site);
    site.routes()
        .post(
            SharedAccess.OPERATOR_PATH,
            Access.OPERATOR,
            request -> {
              told.set(request.json(AccessRules.class));
              return Response.json(Map.of());
            });
    site.start();

    await()
        .atMost(WAIT)
        .untilAsserted(
            () -> {
              publish();
              assertThat(told.get().shows()).containsKey(id);
            });

    assertThat(told.get().listing(id).unpublished()).isFalse();
    assertThat(told.get().listing(id).serial()).isPositive();
  }

  private void stampAhead() throws IOException {
    new UnpublishMarks(new FolderStorage(cluster.settings().shows()))
        .stamp(id, System.currentTimeMillis() + DAY_MS);
  }

  private void sellAndStopOrigins() throws IOException {
    startOrigins();
    lumen(0, "shows");
    try (OperatorClient client = new OperatorClient(cluster, WAIT)) {
      AccessClient all = new AccessClient(cluster, client);
      await()
          .atMost(WAIT)
          .until(
              () ->
                  all.survey()
                      .rules()
                      .equals(
                          client
                              .get("registrar1", SharedAccess.OPERATOR_PATH, Held.class)
                              .rules()));
    }
    while (nodes.size() > 1) {
      nodes.removeLast().close();
    }
  }

  private record Held(AccessRules rules) {}

  private void unpublishFromAfar() throws IOException {
    Path away = Files.move(cluster.settings().shows(), folder.resolve("away"));
    lumen(0, "unpublish", id);
    Files.move(away, cluster.settings().shows());
  }

  private void unpublishOnAFastClockAndPublishWithNoNode() throws IOException {
    try (OperatorClient client = new OperatorClient(cluster, WAIT)) {
      new AccessClient(cluster, client)
          .send(
              serial -> AccessRules.ofShows(Map.of(id, new AccessRules.Listing(serial, true, ""))),
              System.currentTimeMillis() + DAY_MS);
    }
    stop();
    publish();
    startRegistrar();
  }

  @Test
  void aKilledPublishIsNamedAndItsTitleRemovesIt() throws IOException {
    Path draft = Files.createDirectories(cluster.settings().shows().resolve(".draft"));
    Files.writeString(draft.resolve(UnfinishedShow.TITLE_FILE), "mistake");
    startOrigins();
    assertThat(lumen(0, "shows")).contains("'mistake' is unfinished");
    lumen(0, "unpublish", "mistake");
    assertThat(draft).doesNotExist();
  }

  @Test
  void aCopyThatCannotBeReadFromHereIsSaidToBeInDoubt() throws IOException {
    assertThat(lumen(0, "unpublish", id)).doesNotContain("No copy could be read");
    Folders.delete(cluster.settings().shows());
    assertThat(lumen(0, "unpublish", id)).contains("No copy could be read");
  }

  @Test
  void aLocalFolderThatCannotBeReadIsNamedAndTheShowStillGoes() throws IOException {
    Files.createDirectories(
        cluster.settings().shows().resolve(".draft/" + UnfinishedShow.TITLE_FILE));
    startOrigins();

    assertThat(lumen(3, "unpublish", "encore"))
        .contains("Unpublished " + id, "may be left in " + cluster.settings().shows());
    assertThat(cluster.settings().shows().resolve(id)).doesNotExist();
    assertThat(lumen(0, "shows")).contains("lacks the unfinished shows in");
  }

  @ParameterizedTest
  @ValueSource(strings = {"manifest", "published"})
  void aDamagedShowIsCalledSoAndPublishingMendsIt(String part) throws IOException {
    startOrigins();
    lumen(0, "shows");
    Files.writeString(cluster.settings().shows().resolve(id).resolve(part), "rubbish");

    assertThat(lumen(0, "shows"))
        .contains("'encore' (" + id + ") is damaged")
        .doesNotContain("unfinished");
    publish();
    assertThat(lumen(0, "shows")).contains("origin1,origin2  " + id).doesNotContain("damaged");
  }

  private void assertTheShowStays() throws IOException {
    startOrigins();
    assertThat(lumen(0, "shows")).contains("origin1,origin2  " + id);
    assertThat(cluster.settings().shows().resolve(id + "/0/5.pack")).exists();
  }

  private void startRegistrar() throws IOException {
    nodes.add(new Node(file, "registrar1", Role.REGISTRAR));
    SharedAccess.install(nodes.getLast());
    nodes.getLast().start();
  }

  private void startOrigins() throws IOException {
    for (Member origin : cluster.origins()) {
      nodes.add(new Node(file, origin.id(), Role.ORIGIN));
      OriginServer.install(nodes.getLast());
      nodes.getLast().start();
    }
  }

  private String publish() {
    return lumen(0, "publish", "encore", "--seconds=1");
  }

  private String lumen(int status, String command, String... arguments) {
    return InProcess.lumen(file, status, command, arguments);
  }
}
