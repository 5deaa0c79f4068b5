package com.lumendome.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lumendome.keys.LocalCluster;
import com.lumendome.media.BadInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataFolderTest {
  @TempDir Path folder;
  private ClusterFile cluster;

  @BeforeEach
  void describe() {
    cluster = LocalCluster.of(Settings.defaults(folder), 2, 7100);
  }

  @Test
  void isOneNodesEvenThroughALinkAndWhileThatNodeIsDown() throws IOException {
    try (DataFolder first = DataFolder.claim(cluster, "s2")) {
      assertThat(Files.getPosixFilePermissions(first.path()))
          .isEqualTo(PosixFilePermissions.fromString("rwx------"));
      Files.createSymbolicLink(cluster.dataFolder("s1"), first.path());
      assertThatThrownBy(() -> DataFolder.claim(cluster, "s2")).hasMessageContaining("running");
      assertRefusedToS1();
    }
    assertRefusedToS1();

    ClusterFile withoutS2 = LocalCluster.of(cluster.settings(), 1, 7100);
    try (DataFolder inherited = DataFolder.claim(withoutS2, "s1")) {
      assertThat(inherited.path()).isEqualTo(cluster.dataFolder("s2").toRealPath());
      assertThat(inherited.path().resolve(DataFolder.OWNER_FILE)).hasContent("s1");
    }
  }

  @Test
  void aSiteSucceedsAnotherInItsFolderButNotInACopy() throws IOException {
    DataFolder.claim(cluster, "s2").close();
    ClusterFile withoutS2 = LocalCluster.of(cluster.settings(), 1, 7100);
    Path next = Files.createDirectory(cluster.dataFolder("s1"));
    try (Stream<Path> files = Files.list(cluster.dataFolder("s2"))) {
      for (Path file : files.toList()) {
        Files.copy(file, next.resolve(file.getFileName()));
      }
    }
    try (DataFolder copy = DataFolder.claim(withoutS2, "s1")) {
      assertThat(copy.formerOwner()).isEmpty();
    }

    Files.move(next, folder.resolve("copy"));
    Files.move(cluster.dataFolder("s2"), next);
    try (DataFolder moved = DataFolder.claim(withoutS2, "s1")) {
      assertThat(moved.formerOwner()).contains("s2");
    }
    try (DataFolder restarted = DataFolder.claim(withoutS2, "s1")) {
      assertThat(restarted.formerOwner()).isEmpty();
    }
  }

  @Test
  void aLinkToADiskThatIsNotMountedIsLeftAsItIs() throws IOException {
    Files.createDirectories(cluster.settings().data());
    Files.createSymbolicLink(cluster.dataFolder("s1"), folder.resolve("disk"));
    try (DataFolder unclaimed = DataFolder.claim(cluster, "s1")) {
      assertThat(unclaimed.path()).isSymbolicLink();
      assertThat(folder.resolve("disk")).doesNotExist();
    }
  }

  private void assertRefusedToS1() {
    assertThatThrownBy(() -> DataFolder.claim(cluster, "s1"))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("is the folder of s2");
  }
}
