package com.lumendome.system.operations;

import static com.lumendome.system.cluster.InProcessCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.control.client.ControlClient;
import com.lumendome.state.access.AccessChange;
import com.lumendome.system.cluster.InProcess;
import com.lumendome.system.cluster.InProcessCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The cluster's map has origin2 and s2, which the operator's old file lacks. */
class CommittedMapTest {
  private static final String UNREAD = "the cluster's map cannot be read";

  @TempDir Path folder;
  private InProcessCluster club;
  private Path old;

  @BeforeEach
  void applyAMap() throws IOException {
    club = InProcessCluster.madeByInit(folder, 2);
    old = Files.writeString(folder.resolve("old.yaml"), withoutTheSeconds());
    club.start("registrar1", "registrar2");
    soon(() -> club.lumen(0, "map apply"));
  }

  @AfterEach
  void stopAll() {
    club.close();
  }

  @Test
  void withoutTheLogNoCommandSpeaksForEveryNode() throws IOException {
    club.start("traces1", "traces2", "traces3", "s1", "s2");
    soon(() -> InProcess.lumen(old, 0, "viewings"));
    soon(() -> assertThat(club.node("s1").lastMapHeard().version()).isOne());
    club.stop("registrar1", "registrar2");

    assertThat(InProcess.lumen(old, 3, "viewings")).contains(UNREAD).doesNotContain("has left");
    assertThat(InProcess.lumen(old, 3, "traces delete", "--viewer", "ann"))
        .contains(UNREAD, "nothing was deleted")
        .doesNotContain("has left");
    assertThat(InProcess.lumen(old, 3, "keys retire-tickets")).contains("nothing was retired");
  }

  @Test
  void withoutTheLogASiteGivesTheMap() throws IOException {
    club.start("s1");
    club.stop("registrar1", "registrar2");

    assertThat(InProcess.lumen(old, 3, "status")).containsPattern("s2 +edge +DOWN");
    String out = "--out=" + folder.resolve("export");
    assertThat(InProcess.lumen(old, 0, "keys export", out)).contains("origin2", "s2");
    club.stop("s1");
    assertThat(InProcess.lumen(old, 0, "keys export", out)).contains("going by the file");
  }

  @Test
  void withoutTheLogRebuiltStoresAreNotRestored() throws IOException {
    String[] stores = {"traces1", "traces2", "traces3"};
    String backup = folder.resolve("backup").toString();
    club.start(stores);
    club.start("s1", "s2");
    soon(() -> club.lumen(0, "viewings"));
    club.lumen(0, "traces backup", "--out", backup);
    club.stop("registrar1", "registrar2");
    club.stop(stores);
    for (String store : stores) {
      PathUtils.deleteDirectory(club.cluster().dataFolder(store));
    }
    club.start(stores);

    soon(
        () ->
            assertThat(InProcess.lumen(old, 3, "traces restore", backup))
                .contains("nothing was restored", UNREAD));
    InProcess.lumen(old, 3, "traces restore", backup, "--despite-silent-sites");
  }

  @Test
  void anEditThatWasNotAppliedHidesNoNodeFromARevocation() throws IOException {
    Path draft = Files.writeString(folder.resolve("draft.yaml"), withoutTheSeconds());

    assertThat(InProcess.lumen(draft, 0, "revoke", "--viewer", "ann"))
        .contains("the file differs", "not reached: origin1, origin2, s1, s2");
    assertThat(InProcess.lumen(old, 0, "revoke", "--viewer", "ann"))
        .contains("not reached: origin1, origin2, s1, s2");
  }

  @Test
  void theRegistrarsAloneNameARemovedSite() throws IOException {
    club.start("traces1", "traces2", "traces3");
    try (ControlClient log = new ControlClient(club.cluster())) {
      new AccessChange.SiteDisk("s7", true).proposeTo(log).join().orThrow();
    }

    soon(
        () ->
            assertThat(club.lumen(3, "traces delete", "--viewer", "ann"))
                .contains("the site s7 has left"));
  }

  private String withoutTheSeconds() throws IOException {
    return Files.readString(club.file())
        .replaceFirst("  - id: s2\n(    .*\n?)+", "")
        .replaceFirst(".*id: origin2.*\n", "")
        .replace("[s2]", "[]");
  }
}
