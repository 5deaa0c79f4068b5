package com.lumendome.origin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.lumendome.media.Digest;
import com.lumendome.node.Node;
import com.lumendome.node.config.ClusterFile;
import com.lumendome.node.config.LocalCluster;
import com.lumendome.node.config.Role;
import com.lumendome.node.http.OperatorClient;
import com.lumendome.node.tickets.AccessClient;
import com.lumendome.node.tickets.AccessRules;
import com.lumendome.node.tickets.SharedAccess;
import com.lumendome.testing.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Copies that no origin has listed, and that were published with no node up. */
class UnseenCopyTest {
  private static final long PUBLISHER_CLOCK_MS = 1_000_000;
  private static final Duration WAIT = Duration.ofSeconds(30);

  @TempDir Path folder;

  private final List<Node> nodes = new ArrayList<>();
  private ClusterFile cluster;
  private OperatorClient operator;
  private OriginClient origins;
  private String id;

  @BeforeEach
  void publishOnce() throws IOException {
    cluster = LocalCluster.create(folder.resolve("cluster.yaml"), 1);
    operator = new OperatorClient(cluster, WAIT);
    origins = new OriginClient(cluster, operator);
    id = publish(PUBLISHER_CLOCK_MS);
  }

  @AfterEach
  void stop() {
    operator.close();
    nodes.forEach(Node::close);
  }

  @ParameterizedTest
  @ValueSource(longs = {600_000, -600_000})
  void itIsNeitherDeletedNorSoldWhicheverClockIsAhead(long unpublisherAheadMs) throws IOException {
    startRegistrarThatKnows(unpublishing(PUBLISHER_CLOCK_MS + unpublisherAheadMs));
    startOrigin();

    assertItIsHeldBack();
  }

  /** Version 0.4.0 noted a show's title, and neither its stamp nor those that it unpublished. */
  @Test
  @KnownBug(journal = "upgrade-keeps-unpublished-copy", failsWith = "the copy that was unpublished")
  void oneThatAnEarlierVersionListedAndThenUnpublishedIsDeleted() throws IOException {
    try (Node origin = new Node(folder.resolve("cluster.yaml"), "origin1", Role.ORIGIN)) {
      SharedAccess.install(origin)
          .merge(AccessRules.ofShows(Map.of(id, new AccessRules.Listing(0, false, "encore"))))
          .join();
    }
    startRegistrarThatKnows(unpublishing(PUBLISHER_CLOCK_MS + 600_000));
    startOrigin();

    // An origin leaves the mark when it has done all that it will.
    UnpublishMarks marks = new UnpublishMarks(new FolderStorage(cluster.settings().shows()));
    await().atMost(WAIT).until(() -> marks.latest(Digest.parse(id)) > 0);
    assertThat(stored()).as("the copy that was unpublished").doesNotExist();
  }

  @Test
  void itStaysThoughItsOriginListedItBeforeItHeardOfTheUnpublishing() throws IOException {
    startOrigin();
    assertThat(origins.shows()).hasSize(1);

    startRegistrarThatKnows(unpublishing(PUBLISHER_CLOCK_MS + 600_000));

    await().atMost(WAIT).until(() -> origins.shows().isEmpty());
    assertItIsHeldBack();
  }

  @Test
  void itStaysIfItIsCopiedInAfterTheOldCopyWasDeleted() throws IOException {
    startOrigin();
    new AccessClient(cluster, operator).send(this::unpublishing, PUBLISHER_CLOCK_MS + 600_000);
    assertThat(stored()).doesNotExist();

    Path elsewhere = folder.resolve("elsewhere");
    new Publisher(elsewhere, () -> PUBLISHER_CLOCK_MS + 5, _ -> {})
        .publish("encore", 1, 1, 0.01, _ -> {});
    Files.move(elsewhere.resolve(id), stored());

    assertItIsHeldBack();
  }

  @Test
  void aCopyThatBeganToArriveWhileItsOriginWasDownStays() throws IOException {
    Files.delete(stored().resolve(UnpublishMarks.STAMP_FILE));
    Files.delete(stored().resolve("manifest"));
    startRegistrarThatKnows(unpublishing(PUBLISHER_CLOCK_MS - 600_000));
    startOrigin();

    await().atMost(WAIT).until(() -> origins.unfinished().shows().size() == 1);
    assertThat(stored().resolve("0/5.pack")).exists();
  }

  @Test
  void publishingItAgainSettlesItWithNoWordFromAnyNode() throws IOException {
    startRegistrarThatKnows(unpublishing(PUBLISHER_CLOCK_MS - 600_000));
    startOrigin();
    assertItIsHeldBack();

    publish(PUBLISHER_CLOCK_MS);

    assertThat(origins.shows()).hasSize(1);
  }

  @Test
  void soDoesPublishingItAgainOnAClockThatIsBehindTheUnpublishers() throws IOException {
    long serial = PUBLISHER_CLOCK_MS + 600_000;
    startRegistrarThatKnows(unpublishing(serial));
    startOrigin();
    assertItIsHeldBack();
    UnpublishMarks marks = new UnpublishMarks(new FolderStorage(cluster.settings().shows()));
    await().atMost(WAIT).until(() -> marks.latest(Digest.parse(id)) == serial);

    publish(PUBLISHER_CLOCK_MS);

    assertThat(origins.shows()).hasSize(1);
  }

  @Test
  void aShowThatWasNeverUnpublishedGoesOnSaleOnlyWithItsLastFile() throws IOException {
    Path last = stored().resolve("0/5.pack");
    Path aside = Files.move(last, folder.resolve("aside"));
    startOrigin();
    assertThat(origins.shows()).isEmpty();
    assertThat(origins.unfinished().shows()).extracting(UnfinishedShow::id).containsExactly(id);

    Files.move(aside, last);

    assertThat(origins.shows()).hasSize(1);
  }

  private void assertItIsHeldBack() throws IOException {
    assertThat(origins.shows()).isEmpty();
    assertThat(origins.unfinished().shows())
        .singleElement()
        .satisfies(show -> assertThat(show.heldBack()).isTrue());
    assertThat(stored().resolve("0/5.pack")).exists();
  }

  private Path stored() {
    return cluster.settings().shows().resolve(id);
  }

  private AccessRules unpublishing(long serial) {
    return AccessRules.ofShows(Map.of(id, new AccessRules.Listing(serial, true, "")));
  }

  private void startRegistrarThatKnows(AccessRules rules) throws IOException {
    nodes.add(new Node(folder.resolve("cluster.yaml"), "registrar1", Role.REGISTRAR));
    SharedAccess.install(nodes.getLast()).merge(rules).join();
    nodes.getLast().start();
  }

  private void startOrigin() throws IOException {
    nodes.add(new Node(folder.resolve("cluster.yaml"), "origin1", Role.ORIGIN));
    OriginServer.install(nodes.getLast());
    nodes.getLast().start();
  }

  private String publish(long clockMs) throws IOException {
    return new Publisher(cluster.settings().shows(), () -> clockMs, _ -> {})
        .publish("encore", 1, 1, 0.01, _ -> {})
        .id()
        .toString();
  }
}
