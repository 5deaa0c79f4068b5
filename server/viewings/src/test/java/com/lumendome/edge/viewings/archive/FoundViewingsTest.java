package com.lumendome.edge.viewings.archive;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.config.ClusterFile;
import com.lumendome.config.Role;
import com.lumendome.keys.LocalCluster;
import com.lumendome.node.Node;
import com.lumendome.transport.client.OperatorClient;
import com.lumendome.transport.http.Access;
import com.lumendome.transport.http.Response;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A viewing that was at s1 from 1,000 s to 2,000 s, and then at s2 until 3,000 s. */
class FoundViewingsTest {
  @Test
  void aViewingThatReachesOutOfTheSpanHasTheBytesOfAllItsSites(@TempDir Path folder)
      throws IOException {
    Path file = folder.resolve("cluster.yaml");
    ClusterFile cluster = LocalCluster.create(file, 2);
    try (Node s1 = new Node(file, "s1", Role.EDGE);
        Node s2 = new Node(file, "s2", Role.EDGE);
        OperatorClient client = new OperatorClient(cluster, Duration.ofSeconds(30))) {
      serve(s1, line("ann", "s1", 2_000_000, 30), line("bob", "s1", 2_100_000, 1));
      serve(s2, line("ann", "s2", 3_000_000, 12));

      FoundViewings found =
          FoundViewings.ask(
              client,
              List.of(cluster.member("s1"), cluster.member("s2")),
              new ViewingQuery("", "", 2_500_000, Long.MAX_VALUE));

      assertThat(found.failures()).isEmpty();
      assertThat(found.records()).singleElement().extracting(ViewingRecord::bytes).isEqualTo(42L);
    }
  }

  @Test
  void anAnswerIsBoundedInBytes(@TempDir Path folder) throws IOException {
    Path file = folder.resolve("cluster.yaml");
    ClusterFile cluster = LocalCluster.create(file, 1);
    ViewingRecord[] lines = {line("ann", "s1", 2_000_000, 1), line("bob", "s1", 2_000_000, 1)};
    long bytes = (long) ViewingFiles.lines(List.of(lines)).length - lines.length;
    try (Node s1 = new Node(file, "s1", Role.EDGE);
        OperatorClient client = new OperatorClient(cluster, Duration.ofSeconds(30))) {
      serve(s1, lines);
      LongFunction<Optional<FoundViewings>> within =
          most ->
              FoundViewings.ask(
                  client,
                  List.of(cluster.member("s1")),
                  new ViewingQuery("", "", 0, Long.MAX_VALUE),
                  new FoundViewings.Most(100, most));

      assertThat(within.apply(bytes).orElseThrow().records()).hasSize(2);
      assertThat(within.apply(bytes - 1)).isEmpty();
    }
  }

  private static void serve(Node site, ViewingRecord... lines) throws IOException {
    site.routes()
        .get(
            ViewingQuery.PATH,
            Access.OPERATOR,
            request ->
                Response.bytes(
                    "application/jsonl",
                    ViewingFiles.lines(
                        Stream.of(lines).filter(ViewingQuery.of(request)::matches).toList())));
    site.start();
  }

  static ViewingRecord line(String viewer, String site, long ts, long bytes) {
    return new ViewingRecord(
        ts,
        1_000_000,
        site,
        viewer,
        "c".repeat(64),
        "encore",
        "sid",
        1,
        0,
        0,
        0,
        0,
        null,
        null,
        0,
        0,
        0,
        null,
        "left",
        null,
        null,
        null,
        ts - 1_000_000,
        bytes,
        List.of(),
        null,
        null,
        Map.of(),
        List.of(),
        null,
        null,
        List.of(),
        null);
  }
}
