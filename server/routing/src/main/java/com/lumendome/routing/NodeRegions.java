package com.lumendome.routing;

import com.lumendome.config.ClusterFile;
import com.lumendome.config.Member;
import com.lumendome.config.Role;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/** Gives every node of a cluster a region. */
public final class NodeRegions {
  private NodeRegions() {}

  /**
   * An edge has its site's. Another node that states none has that of a node on its host, or else
   * its host is a region by itself.
   *
   * @return regions by node id
   */
  public static Map<String, String> of(ClusterFile cluster) {
    FleetMap fleet = FleetMap.of(cluster);
    Map<String, String> known = new HashMap<>();
    Map<String, String> ofHost = new HashMap<>();
    for (Member node : cluster.members()) {
      (node.role() == Role.EDGE ? Optional.of(fleet.regionOf(node.id())) : node.region())
          .ifPresent(
              region -> {
                known.put(node.id(), region);
                ofHost.putIfAbsent(hostOf(node), region);
              });
    }
    Map<String, String> regions = new LinkedHashMap<>();
    for (Member node : cluster.members()) {
      String usual = ofHost.getOrDefault(hostOf(node), Regions.around(hostOf(node)));
      regions.put(node.id(), known.getOrDefault(node.id(), usual));
    }
    return regions;
  }

  /** Whether the operator has named it. */
  public static boolean isStated(String region) {
    return !region.startsWith(Regions.around(""));
  }

  public static String hostOf(Member node) {
    return node.address().canonical().host();
  }
}
