package com.lumendome.system.operations;

import static com.lumendome.system.cluster.InProcessCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lumendome.control.history.LogPosition;
import com.lumendome.control.wire.LogCall;
import com.lumendome.system.cluster.InProcessCluster;
import com.lumendome.transport.client.OperatorClient;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OlderProgramTest {
  @Test
  void pastTheGateTheLogServesOnlyCallersThatStateTheirFormat(@TempDir Path folder)
      throws IOException {
    try (InProcessCluster club = InProcessCluster.madeByInit(folder, 1);
        OperatorClient client = new OperatorClient(club.cluster(), Duration.ofSeconds(30))) {
      club.start("registrar1", "registrar2");
      String path = LogCall.READ.path();
      LogCall.Read read = new LogCall.Read(1);
      soon(
          () ->
              assertThat(
                      client
                          .post("registrar1", path + "?format=3", read, LogPosition.class)
                          .index())
                  .isGreaterThan(1));

      for (String older : List.of(path, path + "?format=2")) {
        soon(
            () ->
                assertThatThrownBy(() -> client.post("registrar1", older, read, LogPosition.class))
                    .hasMessageContaining("release 0.8 or later"));
      }
    }
  }

  @Test
  void anUpgradeIsNotFinishedWhileANodeIsSilentUnlessItIsNamed(@TempDir Path folder)
      throws IOException {
    try (InProcessCluster club = InProcessCluster.madeByInit(folder, 1)) {
      club.start("registrar1", "registrar2", "registrar3", "origin1");
      club.start("traces1", "traces2", "traces3");

      assertThat(club.lumen(3, "upgrade finish", "--stopped=origin1,origin2"))
          .contains("origin1 is named as stopped, but runs", "add '--stopped s1'");
      soon(() -> club.lumen(0, "upgrade finish", "--stopped=origin2,s1"));
    }
  }
}
