package com.lumendome.lab.sim.network;

import com.lumendome.lab.link.AccessLink;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The queue of one viewer's link, in which the packets of all its sites meet. Lanes share no state,
 * so each site's lane has a copy, and hears of the others' packets by way of the viewer's lane.
 * That takes a few milliseconds, which a link that delivers in batches hides.
 */
public final class ViewerQueue {
  private final Lane viewer;
  private final long delayUs;

  // On the viewer's lane.
  private final AccessLink whole;
  private final Map<Lane, AccessLink> copies = new LinkedHashMap<>();

  /** Takes the least delay between two lanes. */
  public ViewerQueue(AccessLink link, Lane viewer, long delayUs) {
    this.whole = link;
    this.viewer = viewer;
    this.delayUs = delayUs;
  }

  /** On the viewer's lane. The result is for the site's. */
  public PacketCarrier.Downlink seenFrom(Lane site, long seed) {
    AccessLink own = copies.computeIfAbsent(site, _ -> whole.copy(seed));
    return (wireBytes, atUs) -> {
      site.post(viewer, site.nowUs() + delayUs, () -> tellOthers(site, wireBytes, atUs));
      return own.down(wireBytes, atUs);
    };
  }

  private void tellOthers(Lane sender, double wireBytes, long atUs) {
    whole.down(wireBytes, atUs);
    copies.forEach(
        (site, copy) -> {
          if (!site.equals(sender)) {
            viewer.post(site, viewer.nowUs() + delayUs, () -> copy.down(wireBytes, atUs));
          }
        });
  }
}
