package com.lumendome.lab.crowd;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.config.ClusterFile;
import com.lumendome.config.Settings;
import com.lumendome.keys.KeyMaker;
import com.lumendome.keys.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SiteDialerTest {
  @TempDir Path folder;

  @Test
  void aSiteThatIsAddedLaterIsKnownByItsNameOrElseByItsAddress() throws IOException {
    ClusterFile grown = LocalCluster.of(Settings.defaults(folder), 2, 7_000);
    KeyMaker.issueMissing(grown);
    SiteDialer dialer = new SiteDialer(LocalCluster.of(Settings.defaults(folder), 1, 7_000));
    Path file = folder.resolve("cluster.yaml");
    dialer.follow(file);

    assertThat(dialer.siteAt("wss://127.0.0.1:6998")).as("no file").isEqualTo("127.0.0.1:6998");
    grown.write(file);

    assertThat(dialer.siteAt("wss://" + grown.site("s2").viewerAddress())).isEqualTo("s2");
    assertThat(dialer.siteAt("wss://127.0.0.1:6999")).isEqualTo("127.0.0.1:6999");
    assertThat(dialer.receivedBytes()).containsKeys("s1", "s2");
  }
}
