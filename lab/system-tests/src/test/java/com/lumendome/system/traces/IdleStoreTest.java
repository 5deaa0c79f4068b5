package com.lumendome.system.traces;

import static com.lumendome.system.cluster.InProcessCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.system.cluster.InProcessCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IdleStoreTest {
  @Test
  void itIsNotReadyWhileItsDiskTakesNoWrite(@TempDir Path folder) throws IOException {
    try (InProcessCluster club = new InProcessCluster(folder, 1)) {
      Path inTheWay =
          Files.createDirectories(club.cluster().dataFolder("traces1").resolve("probe"));
      club.start("registrar1", "registrar2", "traces1", "traces2", "traces3");
      soon(
          () ->
              assertThat(club.lumen(3, "status"))
                  .containsPattern("traces1 .*NOT READY.*its disk fails"));

      Files.delete(inTheWay);
      soon(() -> assertThat(club.lumen(3, "status")).containsPattern("traces1 +traces +ready"));
    }
  }
}
