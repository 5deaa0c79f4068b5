package com.lumendome.system.shows;

import static com.lumendome.system.cluster.InProcessCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.config.Role;
import com.lumendome.node.Node;
import com.lumendome.origin.OriginServer;
import com.lumendome.origin.publishing.Publisher;
import com.lumendome.origin.storage.FolderStorage;
import com.lumendome.origin.storage.ShowStorage;
import com.lumendome.system.cluster.InProcess;
import com.lumendome.system.cluster.InProcessCluster;
import com.lumendome.system.cluster.Origins;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What origins and commands say of a stored copy is true. */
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
  void aScratchedShowIsStillSoldAfterARestart() throws IOException {
    club.stop("origin1");
    Files.delete(show.resolve("1/5.pack"));

    club.start("origin1");

    soon(() -> club.lumen(0, "ticket", "encore", "ann"));
  }

  @Test
  void soItIsAfterAChangeOfItsFilesModes() throws IOException {
    Files.delete(show.resolve("1/5.pack"));

    Files.setAttribute(show.resolve("manifest"), "unix:mode", 0640);

    soon(() -> club.lumen(0, "ticket", "encore", "ann"));
  }

  @Test
  void anUnpublishingThatLeavesACopyInDoubtFails() throws IOException {
    FolderStorage own = new FolderStorage(folder.resolve("own"));
    String id = new Publisher(own.path()).publish("other", 2, 2, 0.01, _ -> {}).id().toString();
    // Only the removal finds the copy, as when it arrives during the command.
    InvocationHandler unlisted =
        (_, method, arguments) -> {
          try {
            return method.getName().equals("names") ? List.of() : method.invoke(own, arguments);
          } catch (InvocationTargetException e) {
            throw e.getTargetException();
          }
        };
    try (Node origin = new Node(club.file(), "origin2", Role.ORIGIN)) {
      OriginServer.install(
          origin,
          (ShowStorage)
              Proxy.newProxyInstance(
                  getClass().getClassLoader(), new Class<?>[] {ShowStorage.class}, unlisted));
      origin.start();
      Origins.awaitCatalogue(origin);

      assertThat(club.lumen(3, "unpublish", id)).contains("keeps a copy of " + id);
      assertThat(own.path().resolve(id)).exists();
    }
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
