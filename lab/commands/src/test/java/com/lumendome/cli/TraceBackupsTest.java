package com.lumendome.cli;

import static com.lumendome.cli.InProcessCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.node.config.Address;
import com.lumendome.node.config.ClusterFile;
import com.lumendome.node.config.LocalCluster;
import com.lumendome.node.config.Member;
import com.lumendome.node.config.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.commons.io.FileUtils;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Backups and restores that must not pass for complete. */
class TraceBackupsTest {
  private static final String[] STORES = {"traces1", "traces2", "traces3"};

  @TempDir Path folder;

  @Test
  void storesOnOldCopiesOfTheirFoldersAreNotRestoredPastASilentSite() throws IOException {
    try (InProcessCluster club = new InProcessCluster(folder, 1)) {
      String backup = folder.resolve("backup").toString();
      club.start("registrar1", "registrar2");
      club.start(STORES);
      soon(() -> club.lumen(0, "traces delete", "--viewer=bob"));
      club.stop(STORES);
      for (String store : STORES) {
        copy(club.cluster().dataFolder(store), folder.resolve(store));
      }
      club.start(STORES);
      soon(() -> club.lumen(0, "traces delete", "--viewer=cat"));
      club.lumen(0, "traces backup", "--out", backup);
      club.lumen(0, "traces restore", backup);
      club.stop(STORES);
      for (String store : STORES) {
        PathUtils.deleteDirectory(club.cluster().dataFolder(store));
        Files.move(folder.resolve(store), club.cluster().dataFolder(store));
      }
      club.start(STORES);
      soon(() -> club.lumen(0, "traces delete", "--viewer=bob"));

      assertThat(club.lumen(3, "traces restore", backup)).contains("nothing was restored", "s1");
    }
  }

  @Test
  void aBackupNamesTheSitesThatStillUseAGroupWhichOthersHaveLeft() throws IOException {
    try (InProcessCluster club = new InProcessCluster(folder, 2)) {
      club.start("s1");
      addGroup(club);
      club.start(STORES);
      club.start("t0", "t1", "t2", "s2");

      soon(
          () ->
              assertThat(failingBackup(club)).contains("its groups: s2.", "make the backup again"));
      club.stop("s2");
      assertThat(failingBackup(club)).as("while it is silent").contains("its groups: s2.");
    }
  }

  @Test
  void oneGroupThatHasLastedDoesNotVouchForAnEmptyOne() throws IOException {
    try (InProcessCluster club = new InProcessCluster(folder, 1)) {
      String backup = folder.resolve("backup").toString();
      String[] second = {"t0", "t1", "t2"};
      addGroup(club);
      club.start(STORES);
      club.start(second);
      soon(() -> club.lumen(0, "traces delete", "--viewer=bob"));
      club.lumen(0, "traces backup", "--out", backup);
      club.stop(second);
      for (String store : second) {
        PathUtils.deleteDirectory(club.cluster().dataFolder(store));
      }
      club.start(second);
      soon(() -> club.lumen(0, "traces delete", "--viewer=bob"));

      assertThat(club.lumen(3, "traces restore", backup)).contains("nothing was restored", "s1");
    }
  }

  private String failingBackup(InProcessCluster club) throws IOException {
    return club.lumen(3, "traces backup", "--out=" + Files.createTempDirectory(folder, "backup"));
  }

  private static void addGroup(InProcessCluster club) throws IOException {
    ClusterFile one = club.cluster();
    int port = LocalCluster.freePorts(3);
    List<Member> leaving =
        IntStream.range(0, 3)
            .mapToObj(i -> new Member("t" + i, Role.TRACES, Address.loopback(port + i)))
            .toList();
    List<List<Member>> both = List.of(one.traceGroups().getFirst(), leaving);
    new ClusterFile(one.settings(), one.origins(), one.registrarGroups(), both, one.sites())
        .write(club.file());
    club.lumen(0, "keys issue");
  }

  /** A store keeps a large file in reserve, which it makes again. */
  static void copy(Path from, Path to) throws IOException {
    FileUtils.copyDirectory(from.toFile(), to.toFile(), file -> file.length() < 10_000_000);
  }
}
