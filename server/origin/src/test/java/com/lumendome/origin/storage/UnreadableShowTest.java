package com.lumendome.origin.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.origin.OriginRig;
import com.lumendome.origin.publishing.Publisher;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Publishing and selling beside a show whose files fail or hang, and that no origin has read. */
class UnreadableShowTest {
  @TempDir Path folder;
  private OriginRig rig;
  private ShowFolder old;

  @BeforeEach
  void publishOne() throws IOException {
    rig = new OriginRig(folder);
    old = publish("old", 1);
  }

  @AfterEach
  void stop() {
    rig.close();
  }

  @Test
  void anUnreadableManifestStopsNoPublishAndItsShowIsStillReplaced() throws IOException {
    Instant ahead = Instant.now().plus(Duration.ofMinutes(10));

    new LatestPublish(new FolderStorage(rig.shows)).note(ahead);
    spoil(old.manifest());

    assertThat(publish("tonight", 1).manifest()).exists();
    assertThat(Instant.parse(Files.readString(publish("old", 2).published()).strip()))
        .isAfter(ahead);
  }

  @Test
  void publishingAgainMendsIt() throws IOException {
    spoil(old.manifest());
    spoil(old.published());

    assertThat(publish("old", 1)).isEqualTo(old);
    assertThat(old.readManifest().title()).isEqualTo("old");
    assertThat(old.published()).isRegularFile();
  }

  @Test
  void aVersionWhoseRequestIsReadLateDoesNotReplaceANewerOne() throws IOException {
    String label = Files.readString(old.published());
    spoil(old.published());
    ShowFolder newer = publish("old", 2);
    rig.start("origin1");
    assertThat(rig.sell("origin1", "old").show()).isEqualTo(id(newer));

    Files.delete(old.published());
    Files.writeString(old.published(), label);

    assertThat(rig.origins.shows()).hasSize(2);
    assertThat(rig.sell("origin1", "old").show()).isEqualTo(id(newer));
  }

  /** Opening a FIFO blocks, as a read from a stuck disk does. */
  @Test
  void aShowThatHangsDoesNotHangAPublish() throws Exception {
    Path fifo = folder.resolve("fifo");
    assertThat(new ProcessBuilder("mkfifo", fifo.toString()).start().waitFor()).isZero();
    for (Path file : List.of(old.manifest(), old.recipe())) {
      Files.delete(file);
      Files.createSymbolicLink(file, fifo);
    }
    FutureTask<ShowFolder> other = new FutureTask<>(() -> publish("tonight", 1));
    Thread.ofPlatform().daemon().start(other);
    try {
      assertThat(other.get(45, TimeUnit.SECONDS).manifest()).exists();
    } finally {
      RandomAccessFile writer = new RandomAccessFile(fifo.toFile(), "rw");
      Files.delete(fifo);
      writer.close();
    }
  }

  @Test
  void anUnreadableCopyStopsNoSaleAndIsNotCalledUnknown() throws IOException {
    ShowFolder unknown = publish("matinee", 2);
    ShowFolder tonight = publish("tonight", 1);
    spoil(unknown.manifest());
    rig.start("origin1");

    assertThat(rig.sell("origin1", "tonight").show()).isEqualTo(id(tonight));
    assertThat(rig.refusal("origin1", "matinee"))
        .hasMessageContaining(id(unknown) + " cannot be read");
  }

  /** Makes it a link to a disk that is not mounted. */
  private void spoil(Path file) throws IOException {
    Files.delete(file);
    Files.createSymbolicLink(file, folder.resolve("unmounted"));
  }

  private static String id(ShowFolder show) {
    return String.valueOf(show.path().getFileName());
  }

  private ShowFolder publish(String title, long seed) throws IOException {
    Path shows = rig.shows;
    Publisher publisher = new Publisher(shows);
    return new FolderStorage(shows).folder(publisher.publish(title, seed, 1, 0.01, _ -> {}).id());
  }
}
