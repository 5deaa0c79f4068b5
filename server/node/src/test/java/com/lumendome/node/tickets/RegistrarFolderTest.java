package com.lumendome.node.tickets;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.node.Node;
import com.lumendome.node.config.ClusterFile;
import com.lumendome.node.config.LocalCluster;
import com.lumendome.node.config.Role;
import com.lumendome.node.files.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RegistrarFolderTest {
  @Test
  void aRegistrarThatNamesAFolderMovesItsRulesThereAndKeepsThemThere(@TempDir Path folder)
      throws IOException {
    Path file = folder.resolve("cluster.yaml");
    ClusterFile cluster = LocalCluster.create(file, 1);
    Path usual = cluster.dataFolder("registrar1");
    AccessRules ann = AccessRules.ofViewer("ann", 1);
    AccessRules bob = AccessRules.ofViewer("bob", 1);
    runAndSave(file, ann);
    Files.writeString(
        file, Files.readString(file).replace("id: registrar1", "id: registrar1, data: volume"));

    assertThat(runAndSave(file, bob)).isEqualTo(ann.merge(bob));
    assertThat(usual).isEmptyDirectory();
    assertThat(runAndSave(file, AccessRules.NONE)).isEqualTo(ann.merge(bob));
    Folders.delete(folder.resolve("volume"));
    assertThat(runAndSave(file, AccessRules.NONE)).isEqualTo(AccessRules.NONE);
  }

  private static AccessRules runAndSave(Path file, AccessRules change) {
    try (Node node = new Node(file, "registrar1", Role.REGISTRAR)) {
      SharedAccess access = SharedAccess.install(node);
      access.merge(change).join();
      return access.rules();
    }
  }
}
