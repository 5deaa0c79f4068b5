package com.lumendome.system.project;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.config.ClusterFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class KubernetesExampleTest {
  private static final Path EXAMPLE = Path.of("../../deploy/kubernetes");
  private static final Pattern STATEFUL_SET =
      Pattern.compile("name: (\\w+)}\nspec:\n  serviceName: (\\w+)\n  replicas: (\\d+)");

  @Test
  void itsPodsAreTheNodesOfItsClusterFile() throws IOException {
    List<String> pods =
        STATEFUL_SET
            .matcher(Files.readString(EXAMPLE.resolve("nodes.yaml")))
            .results()
            .flatMap(
                set ->
                    IntStream.range(0, Integer.parseInt(set.group(3)))
                        .mapToObj(
                            n ->
                                "%1$s-%2$d at %1$s-%2$d.%3$s:7100"
                                    .formatted(set.group(1), n, set.group(2))))
            .toList();

    assertThat(ClusterFile.read(EXAMPLE.resolve("cluster.yaml")).members())
        .extracting(node -> node.id() + " at " + node.address())
        .containsExactlyInAnyOrderElementsOf(pods);
  }

  @Test
  void aDrainTakesOnePodOfEachRoleAndEdgesCanHaveACertificateForBrowsers() throws IOException {
    String manifests = Files.readString(EXAMPLE.resolve("nodes.yaml"));

    assertThat(STATEFUL_SET.matcher(manifests).results().map(set -> set.group(1)))
        .hasSize(4)
        .allMatch(
            role ->
                manifests.contains(
                    "maxUnavailable: 1, selector: {matchLabels: {app: lumen, role: "
                        + role
                        + "}}"));
    assertThat(manifests).contains("mountPath: /run/lumen-keys/viewers");
  }
}
