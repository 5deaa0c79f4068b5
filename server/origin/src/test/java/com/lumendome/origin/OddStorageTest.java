package com.lumendome.origin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.awaitility.Awaitility.await;

import com.lumendome.media.Digest;
import com.lumendome.node.Node;
import com.lumendome.node.config.ClusterFile;
import com.lumendome.node.config.LocalCluster;
import com.lumendome.node.config.Role;
import com.lumendome.node.files.Folders;
import com.lumendome.node.http.HttpError;
import com.lumendome.node.http.OperatorClient;
import com.lumendome.node.tickets.AccessClient;
import com.lumendome.node.tickets.AccessRules;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two origins share a folder, which hangs, or is linked, emptied or restored. */
class OddStorageTest {
  private static final Duration WAIT = Duration.ofSeconds(30);

  @TempDir Path folder;

  private final List<Node> nodes = new ArrayList<>();
  private ClusterFile cluster;
  private Path shows;
  private OperatorClient operator;
  private OriginClient origins;

  @BeforeEach
  void start() throws IOException {
    cluster = LocalCluster.create(folder.resolve("cluster.yaml"), 1);
    shows = cluster.settings().shows();
    Files.createDirectories(shows.resolve("lost+found"));
    for (String id : List.of("origin1", "origin2")) {
      nodes.add(new Node(folder.resolve("cluster.yaml"), id, Role.ORIGIN));
      OriginServer.install(nodes.getLast());
      nodes.getLast().start();
    }
    operator = new OperatorClient(cluster, WAIT);
    origins = new OriginClient(cluster, operator);
  }

  @AfterEach
  void stop() {
    operator.close();
    nodes.forEach(Node::close);
  }

  /** Opening a FIFO blocks, as a read from a stuck disk does. */
  @Test
  void anOriginThatDoesNotListItsUnfinishedShowsIsNamed() {
    assertThat(origins.unfinished().silent()).isEmpty();
    nodes.removeLast().close();

    assertThat(origins.unfinished().silent()).containsOnlyKeys("origin2");
  }

  @Test
  void aShowThatHangsStopsNoOtherAndStaysListed() throws Exception {
    Digest good = publish(shows, "encore");
    Digest stuck = publish(shows, "stuck");
    assertThat(origins.shows()).hasSize(2);
    Path fifo = shows.resolve(stuck + "/manifest");
    Files.delete(fifo);
    assertThat(new ProcessBuilder("mkfifo", fifo.toString()).start().waitFor()).isZero();
    String path = "/v1/shows/" + stuck + "/0/ranges?of=1:0:9";
    Files.delete(shows.resolve(stuck + "/0/1.pack"));
    Files.createLink(shows.resolve(stuck + "/0/1.pack"), fifo);
    try {
      List<CompletableFuture<byte[]>> hung =
          IntStream.range(0, 100)
              .mapToObj(_ -> nodes.getLast().client().get("origin1", path, 20_000))
              .toList();

      assertThat(status(good)).isEqualTo(200);
      assertThat(origins.tickets("encore", List.of("ann"), null)).hasSize(1);
      assertThat(origins.shows()).hasSize(2);
      // The first 64 reads stay in the kernel, and the others are turned away.
      await().atMost(WAIT).until(() -> hung.stream().filter(Future::isDone).count() >= 100 - 64);
      assertThat(status(stuck)).isEqualTo(503);
      assertThat(status(good)).isEqualTo(200);
    } finally {
      new RandomAccessFile(fifo.toFile(), "rw").close();
    }
  }

  @Test
  void aLinkToAMissingDiskIsNoRemovalAndUnpublishingSparesWhatALinkPointsTo() throws IOException {
    Digest show = publish(folder.resolve("disk"), "encore");
    Files.createSymbolicLink(shows.resolve(show.toString()), folder.resolve("disk/" + show));
    assertThat(origins.shows()).hasSize(1);

    Files.move(folder.resolve("disk"), folder.resolve("unmounted"));
    assertThat(status(show)).isEqualTo(503);
    Files.move(folder.resolve("unmounted"), folder.resolve("disk"));
    assertThat(unpublish(show, 1).left()).anyMatch(left -> left.endsWith("disk/" + show));

    assertThat(status(show)).isEqualTo(404);
    assertThat(shows.resolve(show.toString())).doesNotExist();
    assertThat(folder.resolve("disk/" + show + "/0/0.pack")).exists();
  }

  @Test
  void aRestoredCopyStaysDownButOnePublishedAgainDoesNot() throws IOException {
    Digest show = publish(shows, "encore");
    unpublish(show, 50);
    Folders.delete(shows.resolve(".unpublished"));
    publish(folder.resolve("backup"), "encore");
    Files.move(folder.resolve("backup/" + show), shows.resolve(show.toString()));

    assertThat(origins.shows()).isEmpty();
    await().atMost(WAIT).until(() -> !Files.exists(shows.resolve(show.toString())));
    await().atMost(WAIT).until(() -> Files.exists(shows.resolve(".unpublished/" + show + ".50")));
    publish(shows, "encore");
    assertThat(origins.shows().getFirst().origins()).hasSize(2);
    unpublish(show, 2);
    assertThat(origins.shows()).isEmpty();
  }

  @Test
  void aCopyThatWasStampedJustAsItWasTakenAwayIsPutBack() throws IOException {
    Digest show = publish(folder.resolve("other"), "encore");
    FolderStorage storage = new FolderStorage(folder.resolve("other"));
    new UnpublishMarks(storage).stamp(show.toString(), 7);
    Files.move(storage.folder(show).path(), storage.path().resolve(".withdrawn-" + show + "-1"));
    storage.remove(show, 7, "origin1");
    assertThat(storage.folder(show).manifest()).exists();
    storage.remove(show, 8, "origin1");
    assertThat(storage.names("")).containsExactly(".lock");
  }

  private AccessClient.Delivery unpublish(Digest show, long clockMs) {
    AccessClient.Delivery delivery =
        new AccessClient(cluster, operator)
            .send(
                serial ->
                    AccessRules.ofShows(
                        Map.of(show.toString(), new AccessRules.Listing(serial, true, "encore"))),
                clockMs);
    assertThat(delivery.inDoubt()).isEmpty();
    return delivery;
  }

  private int status(Digest show) {
    HttpError error =
        catchThrowableOfType(
            HttpError.class,
            () -> operator.call("origin1", "GET", "/v1/shows/" + show + "/manifest", new byte[0]));
    return error == null ? 200 : error.status();
  }

  private static Digest publish(Path to, String title) throws IOException {
    return new Publisher(to).publish(title, 1, 2, 0.01, _ -> {}).id();
  }
}
