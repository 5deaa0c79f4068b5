package com.lumendome.edge.server.tick;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Path;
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

      record.tick(75, 100, 0, 0, 0);
      record.grant("v17", 1, 100, 125, 412);
      record.grant("Zoë B\n", 2, 100, 150, 16);
      record.tick(100, 125, 7_500, 428, 0);

      await().untilAsserted(() -> assertThat(file).hasContent(HEAD + TICK));
    }
    assertThat(file).hasContent(HEAD + TICK + "end\n");
  }
}
