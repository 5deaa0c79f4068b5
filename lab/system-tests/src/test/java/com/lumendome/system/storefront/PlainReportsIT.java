package com.lumendome.system.storefront;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.lumendome.config.ClusterFile;
import com.lumendome.keys.Keys;
import com.lumendome.system.cluster.LiveCluster;
import com.lumendome.transport.client.OperatorClient;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Without TLS any caller passes for an origin. */
class PlainReportsIT {
  @Test
  void viewingsTakeTheReportsCredentialAtSitesToo(@TempDir Path folder) throws Exception {
    try (LiveCluster _ =
        LiveCluster.start(folder, 2, 1, text -> text.replace("security: tls", "security: plain"))) {
      ClusterFile file = ClusterFile.read(folder.resolve("cluster.yaml"));
      StorefrontApi api = new StorefrontApi(file);
      await()
          .ignoreExceptions()
          .untilAsserted(() -> assertThat(api.get("/v1/viewings", "").at("/missing")).isEmpty());

      Keys keys = new Keys(file.settings().keys());
      try (OperatorClient stranger =
          new OperatorClient(file, "guess", keys.authorities(), Duration.ofMinutes(1))) {
        assertThatThrownBy(() -> stranger.call("s1", "GET", "/v1/viewings", new byte[0]))
            .hasMessageContaining("credential is missing or wrong");
      }
    }
  }
}
