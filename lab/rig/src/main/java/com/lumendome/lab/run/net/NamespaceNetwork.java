package com.lumendome.lab.run.net;

import com.lumendome.lab.run.os.Children;
import com.lumendome.lab.run.os.Tool;
import com.lumendome.lab.scenario.Fault;
import com.lumendome.lab.scenario.Fault.Direction;
import com.lumendome.lab.scenario.Fault.From;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;

/**
 * A network namespace for each node, and the faults on its lines. The owner lays the lines: from
 * {@code PREFIXcN} in its own namespace to the node's {@code cluster}, and for a site also from
 * {@code PREFIXvN} to {@code viewers}.
 *
 * <p>No namespace has a name: each lasts as long as the processes in it, so none can be left
 * behind.
 */
abstract class NamespaceNetwork implements RunNetwork {
  /** A node's namespace, which lasts while {@code holder} runs. */
  record Machine(int number, Process holder, boolean site) {}

  private final Map<String, Machine> machines = new HashMap<>();
  private final Map<String, Runnable> poweredOff = new ConcurrentHashMap<>();
  private final AtomicInteger cuts = new AtomicInteger();
  private final String prefix;

  NamespaceNetwork(List<String> nodes, Predicate<String> isSite, String prefix, Children children) {
    this.prefix = prefix;
    for (String node : nodes) {
      Process holder =
          children.start(new ProcessBuilder("unshare", "--net", "sh", "-c", "echo; exec cat"));
      machines.put(node, new Machine(machines.size(), holder, isSite.test(node)));
    }
    machines.values().forEach(NamespaceNetwork::awaitNamespace);
  }

  private static void awaitNamespace(Machine machine) {
    try {
      if (machine.holder().getInputStream().read() < 0) {
        throw new IOException("a network namespace could not be made");
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    }
  }

  Machine machine(String node) {
    return Objects.requireNonNull(machines.get(node), node);
  }

  @Override
  public final List<String> launcher(String node) {
    return List.of("nsenter", "--net=/proc/" + machine(node).holder().pid() + "/ns/net");
  }

  @Override
  public final void shapeFill(String site, FillShaper shaper) {
    Tool.run(launcher(site), shaper.script("cluster", /* towardsEdge= */ false));
    Tool.run(
        List.of(), shaper.script(prefix + "c" + machine(site).number(), /* towardsEdge= */ true));
  }

  @Override
  public final void powerOff(String node, Process process) {
    Children.signal(process, "STOP");
    poweredOff.put(node, cut(node, From.ALL, Direction.BOTH));
    process.destroyForcibly();
  }

  @Override
  public final void powerOn(String node, Process process) {
    process.onExit().join();
    Objects.requireNonNull(poweredOff.remove(node)).run();
  }

  /** Drops packets where they arrive: a drop on the way out would be reported to the sender. */
  @Override
  public final Runnable isolate(Fault.Isolate fault) {
    return cut(fault.target(), fault.from(), fault.direction());
  }

  private Runnable cut(String node, From from, Direction direction) {
    Machine machine = machine(node);
    List<String> nodeEnds = new ArrayList<>();
    List<String> hubEnds = new ArrayList<>();
    if (from.cluster()) {
      nodeEnds.add("cluster");
      hubEnds.add(prefix + "c" + machine.number());
    }
    if (from.viewers() && machine.site()) {
      nodeEnds.add("viewers");
      hubEnds.add(prefix + "v" + machine.number());
    }
    List<Runnable> undo = new ArrayList<>();
    if (direction.outbound()) {
      undo.add(dropArrivals(List.of(), hubEnds));
    }
    if (direction.inbound()) {
      undo.add(dropArrivals(launcher(node), nodeEnds));
    }
    return () -> undo.forEach(Runnable::run);
  }

  /** ARP still passes, or the sender's kernel would give up and say "no route to host". */
  private Runnable dropArrivals(List<String> namespace, List<String> devices) {
    String table = "netdev " + prefix + "cut" + cuts.incrementAndGet();
    StringBuilder rules = new StringBuilder("add table " + table + "\n");
    for (String device : devices) {
      rules.append(
          """
          add chain %1$s %2$s { type filter hook ingress device %2$s priority 0; }
          add rule %1$s %2$s meta protocol ip drop
          """
              .formatted(table, device));
    }
    Tool.run(namespace, "nft -f - <<END\n" + rules + "END");
    return () -> Tool.run(namespace, "nft delete table " + table);
  }

  @Override
  public void close() {
    machines.values().forEach(machine -> machine.holder().destroyForcibly());
  }
}
