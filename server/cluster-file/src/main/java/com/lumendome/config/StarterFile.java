package com.lumendome.config;

import static com.lumendome.media.Decimals.plain;
import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.Locale;

/** The commented cluster file that an operator starts from. */
public final class StarterFile {
  private static final String SITE_OPTIONS =
      """
          # link_mbps is the rate on the wire. Viewers go to the neighbors if this site fails or is full.
          # capacity: 2000           # viewers admitted; by default one for each 5 Mbps
          # cache_memory_mb: %d
          # cache_disk_mb: %d
          # viewer_listen: 0.0.0.0:443
      """
          .formatted(SiteSpec.DEFAULT_CACHE_MEMORY_MB, SiteSpec.DEFAULT_CACHE_DISK_MB);

  private StarterFile() {}

  /** For a cluster as {@code LocalCluster} lays it out. */
  public static String text(ClusterFile cluster) {
    StringBuilder sites = new StringBuilder();
    for (SiteSpec site : cluster.sites()) {
      String options = sites.isEmpty() ? SITE_OPTIONS : "";
      sites
          .append(
              """
        - id: %s
          address: %s
          viewer_address: %s
          link_mbps: %s
          neighbors: [%s]
      """
                  .formatted(
                      site.id(),
                      site.member().address(),
                      site.viewerAddress(),
                      plain(site.linkMbps()),
                      String.join(", ", site.neighbors())))
          .append(site.place().region().map(it -> "    region: \"" + it + "\"\n").orElse(""))
          .append(options);
    }
    return """
      # A Lumen Dome cluster. 'lumen up' runs all of it on this machine. To spread it out, give each
      # node its machine's address, then run 'lumen keys rotate-nodes'. There, run 'lumen map apply'
      # after each edit of the nodes. Paths are relative to this file.

      keys: keys            # certificates, ticket keys and the operator credential
      data: data            # a folder for each node
      shows: shows          # what origins serve; 'lumen publish' writes here
      security: %-11s # tls, or plain (no TLS; loopback only), which lets a browser watch
      ticket_life_s: 3600   # how long after its sale a ticket can begin a viewing
      byte_scale: %s         # below 1, shrinks every tile and link alike, for trials

      # Every node also takes 'listen' (if it binds another address than others dial), 'data' and
      # 'region', a name for the machines that may fail together.
      # Origins serve shows and issue tickets. With two, either may fail.
      origins:
      %s
      # Registrars keep each viewer to one site. Three to a group, best in three regions.
      registrar_groups:
        - members:
      %s
      # Trace stores save viewers' head traces. Three to a group, best in three regions.
      trace_groups:
        - members:
      %s
      # To add a site: add it here and to its neighbors, run 'lumen keys issue' and 'lumen map apply', and start it.
      sites:
      %s\
      """
        .formatted(
            cluster.settings().security().name().toLowerCase(Locale.ROOT),
            plain(cluster.settings().byteScale()),
            members(cluster.origins()).indent(2),
            members(cluster.registrarGroups().getFirst()).indent(6),
            members(cluster.traceGroups().getFirst()).indent(6),
            sites);
  }

  private static String members(List<Member> members) {
    return members.stream()
        .map(
            member ->
                "- {id: %s, address: \"%s\"%s}"
                    .formatted(
                        member.id(),
                        member.address(),
                        member.region().map(it -> ", region: \"" + it + "\"").orElse("")))
        .collect(joining("\n"));
  }
}
