package com.lumendome.edge.site.link;

import com.lumendome.config.ClusterFile;
import com.lumendome.config.SiteMachines;
import com.lumendome.config.SiteSpec;
import com.lumendome.media.BadInputException;

/**
 * One machine's fixed part of its site. The parts add up to the site's link and capacity, so a
 * machine keeps within both without a word from the others. See journal/fixed-shares.md.
 *
 * @param rate bytes a second on the wire
 * @param places how many viewers it normally admits
 * @param machines how many the site has
 */
public record MachineShare(double rate, int places, int machines) {
  /** Of a machine that may send nothing yet. */
  public static final MachineShare NONE = new MachineShare(0, 0, 1);

  /** A tick then holds the shortest segment head, of 446 bytes. */
  public static final double LEAST_RATE = 20_000;

  /** By that map, which may not have the machine. */
  public static MachineShare of(ClusterFile map, String machine) {
    return map.sites().stream()
        .filter(edge -> edge.id().equals(machine))
        .findFirst()
        .map(edge -> of(edge, map.linkMbpsAt(machine) * 1e6 / 8))
        .orElse(NONE);
  }

  private static MachineShare of(SiteSpec edge, double linkRate) {
    return of(edge.machines(), edge.id(), linkRate, edge.viewers());
  }

  /** The first machines by id take the places that are left over. */
  public static MachineShare of(SiteMachines site, String machine, double linkRate, int capacity) {
    int count = site.count();
    if (linkRate < LEAST_RATE * count) {
      throw new BadInputException(
          "site %s: link_mbps times byte_scale must be at least %s, or no viewer could be served"
              .formatted(site.site(), Math.ceil(LEAST_RATE * count * 8 / 1e4) / 100));
    }
    long before = site.ids().stream().filter(id -> id.compareTo(machine) < 0).count();
    return new MachineShare(
        linkRate / count, capacity / count + (before < capacity % count ? 1 : 0), count);
  }

  /** What fits beside the others, whichever of two maps each of them goes by. */
  public MachineShare lower(MachineShare other) {
    return new MachineShare(
        Math.min(rate, other.rate),
        Math.min(places, other.places),
        Math.max(machines, other.machines));
  }
}
