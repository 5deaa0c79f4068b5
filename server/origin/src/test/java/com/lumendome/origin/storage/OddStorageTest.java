package com.lumendome.origin.storage;

import static com.lumendome.origin.OriginRig.WAIT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.awaitility.Awaitility.await;

import com.lumendome.host.files.Folders;
import com.lumendome.media.Digest;
import com.lumendome.media.Grid;
import com.lumendome.node.Node;
import com.lumendome.origin.OriginClient;
import com.lumendome.origin.OriginRig;
import com.lumendome.origin.publishing.Publisher;
import com.lumendome.transport.http.HttpError;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two origins share a folder, which hangs, or is linked, emptied or restored. */
class OddStorageTest {
  @TempDir Path folder;

  private OriginRig rig;
  private Node second;
  private Path shows;
  private OriginClient origins;

  @BeforeEach
  void start() throws IOException {
    rig = new OriginRig(folder);
    shows = rig.shows;
    origins = rig.origins;
    Files.createDirectories(shows.resolve("lost+found"));
    rig.start("origin1");
    second = rig.start("origin2");
  }

  @AfterEach
  void stop() {
    rig.close();
  }

  @Test
  void anOriginThatDoesNotListItsUnfinishedShowsIsNamed() {
    assertThat(origins.unfinished().silent()).isEmpty();
    rig.stop("origin2");

    assertThat(origins.unfinished().silent()).containsOnlyKeys("origin2");
  }

  /** Opening a FIFO blocks, as a read from a stuck disk does. */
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
              .mapToObj(_ -> second.client().get("origin1", path, 20_000))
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
    assertThat(rig.unpublish(show.toString()).left())
        .anyMatch(left -> left.endsWith("disk/" + show));

    assertThat(status(show)).isEqualTo(404);
    assertThat(shows.resolve(show.toString())).doesNotExist();
    assertThat(folder.resolve("disk/" + show + "/0/0.pack")).exists();
  }

  @Test
  void aRestoredCopyStaysDownButOnePublishedAgainDoesNot() throws IOException {
    Digest show = publish(shows, "encore");
    PathUtils.copyDirectory(shows.resolve(show.toString()), folder.resolve("backup"));
    assertThat(origins.shows()).hasSize(1);
    rig.unpublish(show.toString());
    Folders.delete(shows.resolve(".unpublished"));
    Files.move(folder.resolve("backup"), shows.resolve(show.toString()));

    assertThat(origins.shows()).isEmpty();
    await().atMost(WAIT).until(() -> !Files.exists(shows.resolve(show.toString())));
    rig.unpublish(show.toString());
    rig.commit(OriginRig.store(shows, "encore", 1), false);
    assertThat(origins.shows().getFirst().origins()).hasSize(2);
    rig.unpublish(show.toString());
    assertThat(origins.shows()).isEmpty();
  }

  @Test
  void aCopyThatWasPublishedAgainJustAsItWasTakenAwayIsPutBack() throws IOException {
    FolderStorage storage = new FolderStorage(folder.resolve("other"));
    Digest show = publish(storage.path(), "encore");
    Optional<Instant> withdrawn = new StoredCopy(storage, show.toString()).date();

    storage.remove(
        show.toString(),
        copy -> {
          boolean goes = new StoredCopy(storage, copy).date().equals(withdrawn);
          if (goes) {
            publish(storage.path(), "encore");
          }
          return goes;
        });

    assertThat(storage.shortSegment(show.toString(), 0, FolderChecks.EVERY_SEGMENT, Grid.TOP_LEVEL))
        .isEmpty();
    storage.remove(show.toString(), _ -> true);
    assertThat(storage.names("")).containsOnly(".lock", ".unpublished");
  }

  private int status(Digest show) {
    HttpError error =
        catchThrowableOfType(
            HttpError.class,
            () ->
                rig.operator.call(
                    "origin1", "GET", "/v1/shows/" + show + "/manifest", new byte[0]));
    return error == null ? 200 : error.status();
  }

  private static Digest publish(Path to, String title) throws IOException {
    return new Publisher(to).publish(title, 1, 2, 0.01, _ -> {}).id();
  }
}
