package com.lumendome.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class YamlValueTest {
  @Test
  void anEmojiMayStandAnywhere(@TempDir Path folder) throws IOException {
    Path file = folder.resolve("any.yaml");
    for (int at = 1_015; at < 1_035; at++) {
      Files.writeString(file, "#".repeat(at) + "🎸\ntitle: 🎸");
      assertThat(YamlValue.read(file).get("title").text()).isEqualTo("🎸");
    }
  }
}
