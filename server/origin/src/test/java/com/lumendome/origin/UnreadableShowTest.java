package com.lumendome.origin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
    Files.writeString(old.published(), ahead + "\n");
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
  void anUnreadableDateStopsOnlyWhatMayBeItsTitle() throws IOException {
    spoil(old.published());
    assertThat(publish("tonight", 1).manifest()).exists();
    assertThatThrownBy(() -> publish("old", 2)).hasMessageContaining(id(old) + " cannot be read");

    spoil(old.manifest());
    assertThatThrownBy(() -> publish("tonight", 2)).hasMessageContaining(id(old));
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
  void aShowOfUnknownTitleStopsTheSaleOnlyOfTitlesThatItMayHaveReplaced() throws IOException {
    ShowFolder unknown = publish("old", 2);
    ShowFolder undated = publish("undated", 1);
    ShowFolder tonight = publish("tonight", 1);
    spoil(unknown.manifest());
    spoil(undated.published());

    rig.start("origin1");

    assertThat(rig.sell("origin1", "tonight").show()).isEqualTo(id(tonight));
    assertThat(rig.refusal("origin1", "old")).hasMessageContaining(id(unknown) + " cannot be read");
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
