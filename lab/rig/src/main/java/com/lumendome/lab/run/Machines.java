package com.lumendome.lab.run;

import com.lumendome.config.Address;
import com.lumendome.lab.crowd.Crowd;
import com.lumendome.lab.crowd.CrowdRehearsal;
import com.lumendome.lab.scenario.Scenario;
import java.util.List;
import java.util.Map;

/**
 * The separate machines of a run, beyond what its cluster file says.
 *
 * @param hosts all that have a node or a crowd
 * @param crowds by host, the sites whose home viewers it plays; with none, it plays an equal share
 *     of all viewers
 * @param meetingPoint on the leading machine
 * @param token tells this run's machines from another's
 */
record Machines(
    List<String> hosts, Map<String, List<String>> crowds, Address meetingPoint, String token) {

  /** The scenario with the sites on which the crowds rehearse. */
  Scenario staged(Scenario scenario) {
    return CrowdRehearsal.withSitesFor(scenario, crowds.values());
  }

  List<CrowdProcess> startCrowds(String host, RunPlan plan, Scenario scenario, Rig rig) {
    List<String> homes = crowds.get(host);
    if (homes == null) {
      return List.of();
    }
    int number = crowds.keySet().stream().sorted().toList().indexOf(host) + 1;
    return homes.isEmpty()
        ? CrowdProcess.startShare(plan, scenario, new Crowd.Part(number, crowds.size()), rig)
        : CrowdProcess.start(plan, scenario.homeAt(homes), homes, rig);
  }
}
