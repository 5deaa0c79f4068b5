package com.lumendome.system.operations;

import static com.lumendome.system.cluster.InProcessCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.config.Role;
import com.lumendome.keys.Keys;
import com.lumendome.keys.TicketKeys;
import com.lumendome.node.Node;
import com.lumendome.system.cluster.InProcess;
import com.lumendome.system.cluster.InProcessCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import org.apache.commons.io.FileUtils;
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

  @Test
  void anUpgradeEndsTheOlderKeysThatTheOperatorsFolderHasDropped(@TempDir Path folder)
      throws IOException {
    try (InProcessCluster club = InProcessCluster.madeByInit(folder, 1)) {
      Keys keys = new Keys(club.cluster().settings().keys());
      TicketKeys present = new TicketKeys(keys, InstantSource.system());
      forgetUses(keys);
      FileUtils.copyDirectory(keys.folder().toFile(), folder.resolve("backup/keys").toFile());
      Path backup = Files.copy(club.file(), folder.resolve("backup/cluster.yaml"));
      String kept = present.add(Duration.ZERO);
      String leaked = present.dropIdle().getFirst();
      forgetUses(keys);
      club.start(REGISTRARS);
      club.start("origin1", "traces1", "traces2", "traces3");

      String stopped = "--stopped=origin2,s1";
      soon(
          () ->
              assertThat(InProcess.lumen(backup, 3, "upgrade finish", stopped, "--dry-run"))
                  .contains("origin1 signs with the ticket key " + kept));
      soon(
          () -> assertThat(club.lumen(0, "upgrade finish", stopped)).contains("in force: " + kept));

      try (Node _ = InProcess.start(backup, "origin2", Role.ORIGIN)) {
        soon(
            () ->
                assertThat(club.lumen(3, "status"))
                    .contains("the cluster has retired the key " + leaked)
                    .doesNotContain("the cluster has retired the key " + kept));
      }
    }
  }

  /** Makes the files as release 0.6.1 wrote them. */
  private static void forgetUses(Keys keys) throws IOException {
    for (String name : List.of("public/ticket-keys.json", "origin/ticket-signing.json")) {
      Path file = keys.folder().resolve(name);
      Files.writeString(file, Files.readString(file).replace("\"use\":\"sig\",", ""));
    }
  }

  private static String retire(InProcessCluster club) {
    return club.lumen(0, "keys retire-tickets", "--idle-s=1");
  }
}
