package com.lumendome.edge.server.tick;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.lumendome.edge.site.SiteLog.Granted;
import com.lumendome.protocol.SiteMessage.Grant;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SiteRecordWriterTest {
  private static final String HEAD = "lumen-record 1\nsite s1 ffffffffffffffff\n";
  private static final String TICK =
      "tick 100 125 7500\ngrant 1 v17 412\ngrant 2 Zo%C3%AB+B%0A 16 150\n";

  @Test
  void eachTickIsInTheFileBeforeTheSiteStops(@TempDir Path folder) throws IOException {
    Path file = folder.resolve("s1-ffffffffffffffff.site");
    try (SiteRecordWriter record = SiteRecordWriter.inBackground(folder, "s1", -1)) {
      assertThat(file).hasContent(HEAD);

      record.tick(75, 100, 0, 0, List.of(List.of()));
      Granted first = new Granted("v17", new Grant(1, 100, 125, 412));
      Granted second = new Granted("Zoë B\n", new Grant(2, 100, 150, 16));
      record.tick(100, 125, 7_500, 0, List.of(List.of(second), List.of(first)));

      await().untilAsserted(() -> assertThat(file).hasContent(HEAD + TICK));
    }
    assertThat(file).hasContent(HEAD + TICK + "end\n");
  }
}
