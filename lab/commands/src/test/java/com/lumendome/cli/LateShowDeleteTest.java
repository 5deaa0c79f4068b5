package com.lumendome.cli;

import static com.lumendome.cli.InProcessCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.media.Digest;
import com.lumendome.node.http.OperatorClient;
import com.lumendome.traces.operator.TraceClient;
import com.lumendome.traces.server.TraceServer;
import com.lumendome.traces.wire.DeleteIntent;
import com.lumendome.traces.wire.ShowDelete;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LateShowDeleteTest {
  /** As a store does that wakes from a pause, and finds both requests waiting. */
  @Test
  void aStoreThatGetsADeleteBeforeItsIntentKeepsTheCommandsTime(@TempDir Path folder)
      throws IOException {
    ShowDelete delete = new ShowDelete(Digest.of(new byte[] {1}), 1);
    try (InProcessCluster club = new InProcessCluster(folder, 1);
        OperatorClient operator = new OperatorClient(club.cluster(), Duration.ofSeconds(30));
        TraceClient client = new TraceClient(club.cluster())) {
      club.start("traces1", "traces2", "traces3");
      soon(() -> assertThat(club.lumen(3, "status")).containsPattern("(?s)(traces +ready.*){3}"));

      String target = TraceServer.SHOWS_PATH + delete.show() + "/before/1?at=5000";
      soon(() -> operator.call("traces1", "DELETE", target, new byte[0]));

      soon(() -> assertThat(client.readAll().deletes().intents(delete)).isNotEmpty());
      assertThat(client.readAll().deletes().intents(delete))
          .containsExactly(new DeleteIntent(delete, Instant.ofEpochMilli(5_000)));
    }
  }
}
