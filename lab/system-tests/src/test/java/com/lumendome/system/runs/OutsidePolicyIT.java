package com.lumendome.system.runs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.lumendome.system.cluster.Launched;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Follows "Adding your own" in docs/tasks/policies.md, in an empty folder, against the packaged
 * jar.
 */
@Timeout(120)
class OutsidePolicyIT {
  @TempDir Path folder;

  @Test
  void theManualsPolicyBuildsAndPlays() throws Exception {
    String page =
        Files.readString(Path.of(System.getProperty("lumen.root"), "docs/tasks/policies.md"));
    String section = page.substring(page.indexOf("## Adding your own"));
    Files.writeString(folder.resolve("Still.java"), block(section, "java"));
    Files.writeString(
        folder.resolve("show.yaml"),
        "{name: show, seed: 2, duration_s: 10, generate: {viewers: 10}}");
    String unpack =
        """
        mkdir release
        tar -xzf "$ARCHIVE" -C release --strip-components 1
        LUMEN_JAR=release/lib/lumen.jar
        """;
    String play =
        """
        release/lumen simulate show.yaml --out out --policy-jar still.jar --policy still
        release/lumen accuracy show.yaml --policy-jar still.jar --policy still+dragonfly,lumen
        """;
    ProcessBuilder shell = new ProcessBuilder("sh", "-ec", unpack + block(section, "sh") + play);
    shell.environment().put("ARCHIVE", System.getProperty("lumen.archive"));
    shell
        .environment()
        .put("PATH", System.getProperty("java.home") + "/bin:" + System.getenv("PATH"));

    String said = Launched.start(shell.directory(folder.toFile()), folder).exitsWith(0);

    JsonNode report = new JsonMapper().readTree(folder.resolve("out/report.json"));
    assertThat(report.get("policy").asString()).isEqualTo("still");
    assertThat(report.at("/quality/base_share").asDouble()).isLessThan(0.2);
    assertThat(errorAt250Ms(said, "still\\+dragonfly"))
        .isCloseTo(errorAt250Ms(said, "\\(the last pose\\)"), withinPercentage(10))
        .isGreaterThan(errorAt250Ms(said, "lumen"));
  }

  private static double errorAt250Ms(String table, String predictor) {
    return Pattern.compile("(?m)^  " + predictor + " +(\\S+)")
        .matcher(table)
        .results()
        .mapToDouble(row -> Double.parseDouble(row.group(1)))
        .findFirst()
        .orElseThrow();
  }

  private static String block(String markdown, String language) {
    String fence = "```" + language + "\n";
    int start = markdown.indexOf(fence) + fence.length();
    return markdown.substring(start, markdown.indexOf("```", start));
  }
}
