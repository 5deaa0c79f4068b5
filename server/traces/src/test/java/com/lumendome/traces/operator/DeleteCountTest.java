package com.lumendome.traces.operator;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.media.Digest;
import com.lumendome.node.Node;
import com.lumendome.node.config.Address;
import com.lumendome.node.config.ClusterFile;
import com.lumendome.node.config.LocalCluster;
import com.lumendome.node.config.Member;
import com.lumendome.node.config.Role;
import com.lumendome.node.http.Access;
import com.lumendome.node.http.Response;
import com.lumendome.node.keys.KeyMaker;
import com.lumendome.traces.Chunks;
import com.lumendome.traces.disk.Ledger;
import com.lumendome.traces.disk.MemoryStorage;
import com.lumendome.traces.server.DeleteAnswer;
import com.lumendome.traces.server.DeleteRequest;
import com.lumendome.traces.server.TraceServer;
import com.lumendome.traces.wire.Entry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two groups that hold the same chunks, as after a restore. */
class DeleteCountTest {
  @TempDir Path folder;

  private final List<Node> nodes = new ArrayList<>();

  @AfterEach
  void stop() {
    nodes.forEach(Node::close);
  }

  @Test
  void aDeleteCountsOnceTheChunksThatBothGroupsHold() throws IOException {
    Path file = folder.resolve("cluster.yaml");
    ClusterFile cluster = twoGroups(file);
    Ledger ledger = new Ledger(new MemoryStorage(), 1, "");
    for (Digest show : List.of(Chunks.SHOW, Chunks.OTHER_SHOW)) {
      List.of("abe", "ann", "bob").forEach(viewer -> ledger.add(Chunks.of(show, viewer, 0, 0)));
    }
    for (String store : cluster.traceIds().stream().flatMap(List::stream).toList()) {
      serve(new Node(file, store, Role.TRACES), ledger);
    }

    try (TraceClient client = new TraceClient(cluster)) {
      assertThat(client.delete(new DeleteRequest("ann", null))).isEqualTo(2);
    }
  }

  private void serve(Node node, Ledger ledger) throws IOException {
    nodes.add(node);
    long chunks = ledger.chunksUnder(new DeleteRequest("ann", null).tombstone()).total();
    node.routes()
        .get(
            TraceServer.READ_PATH,
            Access.OPERATOR,
            request -> {
              byte[] after = request.query("after").map(HexFormat.of()::parseHex).orElse(null);
              return Response.bytes(
                  "application/octet-stream", Entry.encodeAll(ledger.page(after, 1, true)));
            })
        .get(
            TraceServer.SHOW_LIST_PATH,
            Access.OPERATOR,
            _ -> Response.json(ledger.shows().stream().map(Digest::toString).toList()))
        .post(TraceServer.COUNT_PATH, Access.OPERATOR, _ -> Response.json(chunks))
        .post(
            TraceServer.DELETE_PATH,
            Access.OPERATOR,
            _ -> Response.json(new DeleteAnswer(chunks, List.of())));
    node.start();
  }

  private static ClusterFile twoGroups(Path file) throws IOException {
    ClusterFile one = LocalCluster.create(file, 1);
    int port = LocalCluster.freePorts(3);
    List<Member> second =
        IntStream.range(0, 3)
            .mapToObj(i -> new Member("more" + i, Role.TRACES, new Address("127.0.0.1", port + i)))
            .toList();
    ClusterFile two =
        new ClusterFile(
            one.settings(),
            one.origins(),
            one.registrarGroups(),
            List.of(one.traceGroups().getFirst(), second),
            one.sites());
    two.write(file);
    KeyMaker.issueMissing(two);
    return two;
  }
}
