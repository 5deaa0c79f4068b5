package com.lumendome.node.tickets;

import com.lumendome.node.config.ClusterFile;
import com.lumendome.node.config.Member;
import com.lumendome.node.config.Role;
import com.lumendome.node.config.SiteSpec;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Whom a node asks for the access rules. Their number does not grow with the fleet. */
final class AccessPartners {
  /** What an origin asks of a large fleet as it starts. */
  private static final int SITES_AT_START = 8;

  private AccessPartners() {}

  /** The registrars that keep spare copies, for a node that starts while no origin answers. */
  static List<Member> spares(ClusterFile cluster) {
    return cluster.registrarGroups().stream().limit(1).flatMap(List::stream).toList();
  }

  /** The nodes that keep the rules. */
  static List<Member> holders(ClusterFile cluster) {
    List<Member> holders = new ArrayList<>(cluster.origins());
    holders.addAll(spares(cluster));
    cluster.sites().stream().map(SiteSpec::member).forEach(holders::add);
    return holders;
  }

  /** An origin keeps asking {@code lastSite}, which answered last, as another may be down. */
  static Set<String> of(ClusterFile cluster, Member self, long round, String lastSite) {
    Set<String> ids = new LinkedHashSet<>();
    cluster.origins().forEach(origin -> ids.add(origin.id()));
    List<Member> spares = spares(cluster);
    for (int i = 0; i < spares.size(); i++) {
      if (round == 0 || self.role() == Role.ORIGIN || round % spares.size() == i) {
        ids.add(spares.get(i).id());
      }
    }
    switch (self.role()) {
      case EDGE -> {
        ids.addAll(cluster.site(self.id()).neighbors());
        cluster.sites().stream()
            .filter(site -> site.neighbors().contains(self.id()))
            .forEach(site -> ids.add(site.id()));
      }
      case ORIGIN -> {
        List<SiteSpec> sites = new ArrayList<>(cluster.sites());
        sites.stream().map(SiteSpec::id).filter(lastSite::equals).forEach(ids::add);
        Collections.shuffle(sites);
        sites.stream().limit(round == 0 ? SITES_AT_START : 1).forEach(site -> ids.add(site.id()));
      }
      case REGISTRAR, TRACES -> {}
    }
    ids.remove(self.id());
    return ids;
  }
}
