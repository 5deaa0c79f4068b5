package com.lumendome.seats;

import com.lumendome.node.Node;
import com.lumendome.node.control.ControlServer;
import com.lumendome.node.control.ErasuresClient;
import com.lumendome.node.control.MapFeed;
import com.lumendome.seats.Registrar.Status;
import com.lumendome.tickets.AccessUpkeep;
import com.lumendome.tickets.NodeAccess;
import com.lumendome.transport.MachineLoop;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import java.io.IOException;
import java.util.Optional;
import java.util.function.ToDoubleFunction;

/** Runs a {@link Registrar} on a node's sockets, with readiness and metrics. */
public final class RegistrarServer {
  private static final long TICK_US = 25_000;

  private final Node node;

  /** Written by the loop's thread, for the threads that answer the operator. */
  private volatile Status status = new Status(false, 0, 0, 0, 0, 0, 0, 0, 0);

  private RegistrarServer(Node node) {
    this.node = node;
  }

  public static void start(Node node) throws IOException {
    new RegistrarServer(node).serve();
  }

  private void serve() throws IOException {
    SeatMap map = SeatMap.of(node.cluster());
    node.readyUnless(
        () -> status.serving() ? Optional.empty() : Optional.of("waiting for old seats to lapse"));
    node.describeWith(() -> status);
    Gauge.builder("lumen.registrar.seats", () -> status.seats()).register(node.metrics());
    count("lumen.registrar.claims", "yes", Status::yeses);
    count("lumen.registrar.claims", "held", Status::refusedHeld);
    count("lumen.registrar.claims", "superseded", Status::refusedSuperseded);
    count("lumen.registrar.claims", "full", Status::refusedFull);
    count("lumen.registrar.claims", "handed_over", Status::handovers);
    count("lumen.registrar.bad.requests", "other_map", Status::mapMismatches);
    count("lumen.registrar.bad.requests", "malformed", Status::malformed);

    ControlServer.holdIfInFirstGroup(node)
        .ifPresentOrElse(
            log -> {
              AccessUpkeep.installAtRegistrar(node, log);
              ErasuresClient.serve(node, log);
              FenceKeeper.serve(node, log);
            },
            () -> MapFeed.followOthers(node));

    NodeAccess.tellWallClock(node);

    // The silence starts once the port is bound: until then an earlier process could still answer.
    node.start();
    Registrar registrar = new Registrar(map, node.peers(), MachineLoop.nowUs());
    node.own(new FenceKeeper(node, registrar)).start();
    node.loop().afterEachCycle(() -> status = registrar.status(MachineLoop.nowUs()));
    node.loop().start(registrar, TICK_US);
  }

  private void count(String name, String outcome, ToDoubleFunction<Status> figure) {
    FunctionCounter.builder(name, this, server -> figure.applyAsDouble(server.status))
        .tag("outcome", outcome)
        .register(node.metrics());
  }
}
