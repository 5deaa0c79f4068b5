package com.lumendome.seats;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.config.Role;
import com.lumendome.keys.LocalCluster;
import com.lumendome.node.Node;
import com.lumendome.state.MemoryLog;
import com.lumendome.state.map.Fences;
import com.lumendome.testing.KnownBug;
import com.lumendome.transport.http.Access;
import com.lumendome.transport.http.Response;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("wiring")
class FenceKeeperTest {
  private static final Fences.Ids AROUND_A = new Fences.Ids(Map.of("a", 7L));

  private final List<String> answered = new ArrayList<>();

  @Test
  void aRegistrarSaysThatItHoldsAFenceOnlyALeaseLaterAndHoldsItAfterARestart(@TempDir Path folder)
      throws IOException {
    Path file = folder.resolve("cluster.yaml");
    LocalCluster.create(file, 1);
    CompletableFuture<Long> toldNs = new CompletableFuture<>();
    CompletableFuture<Long> heldNs = new CompletableFuture<>();
    try (Node member = new Node(file, "registrar1", Role.REGISTRAR);
        Node node = new Node(file, "registrar3", Role.REGISTRAR)) {
      member
          .routes()
          .post(
              FenceKeeper.PATH,
              Access.REGISTRAR,
              request -> {
                boolean holds = request.json(Fences.Hold.class).fences().equals(AROUND_A);
                (holds ? heldNs : toldNs).complete(System.nanoTime());
                return Response.json(AROUND_A);
              });
      member.start();
      node.start();
      Registrar first = registrar();
      try (FenceKeeper keeper = new FenceKeeper(node, first)) {
        assertThat(whoIsAnswered(first)).containsExactly("a", "b");
        keeper.start();
        assertThat(heldNs).succeedsWithin(Duration.ofSeconds(60));
      }
      assertThat(heldNs.join() - toldNs.join()).isGreaterThan(SeatMap.MAX_LEASE_US * 1_000);
      assertThat(whoIsAnswered(first)).containsExactly("b");

      Registrar restarted = registrar();
      new FenceKeeper(node, restarted).close();
      assertThat(whoIsAnswered(restarted)).containsExactly("b");
    }
  }

  @Test
  @KnownBug(journal = "restarted-registrars-seat-fenced-machine", failsWith = "who gets seats")
  void aRegistrarThatWasNamedAsStoppedHoldsTheFenceWhenItStartsOutOfTheLogsReach(
      @TempDir Path folder) throws IOException {
    MemoryLog log = new MemoryLog();
    new Fences.Raise(List.of("a")).proposeTo(log).join().orThrow();
    Fences fences = log.part(Fences.KIND);
    List<String> stopped = List.of("registrar2", "registrar3");
    stopped.forEach(id -> new Fences.Hold(id, fences.ids()).proposeTo(log).join().orThrow());
    assertThat(fences.gapsAround(List.of("a"), List.of(stopped))).isEmpty();

    Path file = folder.resolve("cluster.yaml");
    LocalCluster.create(file, 1);
    try (Node node = new Node(file, "registrar3", Role.REGISTRAR)) {
      Registrar restarted = registrar();
      new FenceKeeper(node, restarted).close();
      assertThat(whoIsAnswered(restarted)).as("who gets seats").doesNotContain("a");
    }
  }

  private Registrar registrar() {
    return new Registrar(SeatWorld.THREE, (to, _) -> answered.add(to), -SeatMap.MAX_LEASE_US);
  }

  private List<String> whoIsAnswered(Registrar registrar) {
    answered.clear();
    byte[] request = SeatRequest.encode(SeatWorld.THREE.fingerprint(), 1, 1, List.of(), 0);
    List.of("a", "b").forEach(site -> registrar.receive(site, request, 0));
    return answered;
  }
}
