package com.lumendome.cli.cluster;

import com.lumendome.config.ClusterFile;
import com.lumendome.config.Role;
import com.lumendome.control.Format;
import com.lumendome.control.client.ControlClient;
import com.lumendome.state.map.Fences;
import com.lumendome.transport.client.ClosedPorts;
import java.util.List;

/**
 * The nodes that the operator takes for stopped. Machines among them are fenced, in case they run.
 */
final class StoppedNodes {
  private final ControlClient log;
  private final ClusterFile running;
  private final List<String> named;
  private final List<String> machines;

  StoppedNodes(ControlClient log, ClusterFile running, List<String> stopped) {
    this.log = log;
    this.running = running;
    named = stopped.isEmpty() || !log.view().has(Format.OF_0_8) ? List.of() : stopped;
    machines = withRole(Role.EDGE).stream().filter(id -> !ClosedPorts.ofNode(running, id)).toList();
  }

  /** Call it after the map's commit, so that a machine which hears of its fence has the map. */
  void raise() {
    if (!machines.isEmpty()) {
      new Fences.Raise(machines).proposeTo(log).join().orThrow();
    }
    for (String registrar : withRole(Role.REGISTRAR)) {
      new Fences.Hold(registrar, fences().ids()).proposeTo(log).join().orThrow();
    }
  }

  /** The members of the groups that could still seat a machine that any command has fenced. */
  List<String> registrarsYetToHold() {
    Fences fences = fences();
    List<String> mayRun =
        fences.ids().byMachine().keySet().stream()
            .filter(id -> running.find(id).isPresent() && !ClosedPorts.ofNode(running, id))
            .toList();
    return fences.gapsAround(mayRun, running.registrarIds()).stream()
        .filter(group -> !group.stream().allMatch(id -> ClosedPorts.ofNode(running, id)))
        .flatMap(List::stream)
        .toList();
  }

  private Fences fences() {
    return log.view(Fences.KIND).part(Fences.KIND);
  }

  private List<String> withRole(Role role) {
    return named.stream().filter(id -> running.member(id).role() == role).toList();
  }
}
