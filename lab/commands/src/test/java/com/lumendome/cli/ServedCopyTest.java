package com.lumendome.cli;

import static com.lumendome.cli.InProcessCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.node.files.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A show on sale that has lost a file. */
class ServedCopyTest {
  @TempDir Path folder;
  private InProcessCluster club;
  private Path show;

  @BeforeEach
  void publish() throws IOException {
    club = new InProcessCluster(folder, 1);
    String id = club.lumen(0, "publish", "encore", "--seconds=2").lines().toList().getLast();
    show = club.cluster().settings().shows().resolve(id);
    club.start("registrar1", "registrar2", "registrar3", "origin1");
    soon(() -> club.lumen(0, "ticket", "encore", "ann"));
  }

  @AfterEach
  void stopAll() {
    club.close();
  }

  @Test
  void itIsStillSoldAfterTheUpgradeIfItCanPlay() throws IOException {
    club.stop("origin1");
    // As version 0.6.0 left the origin's folder.
    Folders.delete(club.cluster().settings().data().resolve("origin1/whole-shows"));
    Files.delete(show.resolve("1/5.pack"));
    Path baseLayer = Files.move(show.resolve("1/0.pack"), folder.resolve("aside"));

    club.start("origin1");

    soon(() -> assertThat(club.lumen(3, "ticket", "encore", "ann")).contains("lacks"));
    Files.move(baseLayer, show.resolve("1/0.pack"));
    soon(() -> club.lumen(0, "ticket", "encore", "ann"));
  }

  @Test
  void aRepairInAFolderThatNoOriginServesFails() throws IOException {
    club.start("origin2");
    soon(() -> assertThat(club.lumen(0, "shows")).contains("origin1,origin2"));
    Files.delete(show.resolve("1/5.pack"));
    Path studio =
        Files.writeString(
            folder.resolve("studio.yaml"),
            Files.readString(club.file()).replaceAll("(?m)^shows:.*", "") + "\nshows: studio\n");

    soon(
        () ->
            assertThat(InProcess.lumen(studio, 3, "publish", "encore", "--seconds=2"))
                .contains("no origin serves"));

    club.lumen(0, "publish", "encore", "--seconds=2");
    assertThat(show.resolve("1/5.pack")).exists();
  }
}
