package com.lumendome.system.traces;

import static com.lumendome.system.cluster.InProcessCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.config.Member;
import com.lumendome.media.Digest;
import com.lumendome.system.cluster.InProcessCluster;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SealedGroupTest {
  private static final Digest SHOW = Digest.of(new byte[] {1});

  @TempDir Path folder;

  @Test
  void aRestoreSendsEveryViewerToAnOpenGroup() throws IOException {
    try (InProcessCluster club = new InProcessCluster(folder, 1)) {
      DeletesImportTest.addSecondGroup(club, Member::asSealed);
      club.start("registrar1", "registrar2", "traces1", "traces2", "traces3", "t0", "t1", "t2");
      soon(() -> assertThat(club.lumen(3, "status")).containsPattern("(?s)(traces +ready.*){6}"));
      for (int i = 0; i < 12; i++) {
        RestoredCrowdMapsTest.save(club, SHOW, "v" + i, 0);
      }
      club.lumen(0, "traces backup", "--out", folder + "/backup");

      assertThat(club.lumen(0, "traces restore", folder + "/backup"))
          .contains("Restored 12 chunks");
    }
  }
}
