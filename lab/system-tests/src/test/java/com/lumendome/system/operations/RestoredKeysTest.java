package com.lumendome.system.operations;

import static com.lumendome.system.cluster.InProcessCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.keys.Keys;
import com.lumendome.keys.TicketKeys;
import com.lumendome.system.cluster.InProcessCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RestoredKeysTest {
  private static final String[] REGISTRARS = {"registrar1", "registrar2", "registrar3"};

  @Test
  void aKeyThatWasMadeBeforeARestoreIsKeptThoughItReachesTheOriginsLater(@TempDir Path folder)
      throws IOException {
    try (InProcessCluster club = new InProcessCluster(folder, 1)) {
      club.start(REGISTRARS);
      club.start("origin1", "origin2");
      club.lumen(0, "keys rotate-tickets", "--after-s=0");
      soon(() -> club.lumen(0, "control rebuild", "--from=origin1", "--skip-silent"));
      soon(() -> assertThat(retire(club)).containsPattern("Kept 1-.*a restore has lost"));

      Keys keys = new Keys(club.cluster().settings().keys());
      Instant restored = Instant.now();
      String before = new TicketKeys(keys, () -> restored.minusSeconds(600)).add(Duration.ZERO);
      String after = new TicketKeys(keys, () -> restored.plusSeconds(1)).add(Duration.ZERO);
      club.lumen(0, "keys rotate-tickets", "--after-s=0");

      soon(() -> assertThat(retire(club)).containsPattern("Retired ticket keys: .*" + after));
      assertThat(retire(club)).containsPattern("Kept " + before + ".*a restore has lost");
    }
  }

  private static String retire(InProcessCluster club) {
    return club.lumen(0, "keys retire-tickets", "--idle-s=1");
  }
}
