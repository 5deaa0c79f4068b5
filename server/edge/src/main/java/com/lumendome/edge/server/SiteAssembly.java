package com.lumendome.edge.server;

import com.lumendome.edge.cache.machine.SiteCache;
import com.lumendome.edge.site.Site;
import com.lumendome.edge.site.SiteConfig;
import com.lumendome.machine.PeerMachine;
import com.lumendome.routing.FleetGossip;
import com.lumendome.routing.HeldShows;
import java.util.function.IntSupplier;

/**
 * Joins an edge's state machines to each other. {@link EdgeServer} and the simulator both use it,
 * so that what is simulated is what runs. They add only threads, clocks and transport.
 */
public final class SiteAssembly {

  /**
   * The machines to join.
   *
   * @param viewers how many are connected; any thread may ask
   */
  public record Parts(Site site, SiteCache cache, FleetGossip gossip, IntSupplier viewers) {}

  private final Parts parts;

  public SiteAssembly(SiteConfig config, Parts parts, SiteSurroundings surroundings) {
    this.parts = parts;
    surroundings.tell(parts.site);
    parts.cache.useShare(() -> config.wireBytesPerSecond() / Math.max(1, parts.viewers.getAsInt()));
    parts.cache.useSharesOnDisk(parts.gossip::baseShareOnDisk);
  }

  /** Takes what ticks the site, and gives what the node's loop is to drive. */
  public PeerMachine machine(PeerMachine driver) {
    return parts.gossip.beside(
        driver,
        parts.site::load,
        nowUs ->
            HeldShows.of(
                parts.cache.sharpShares(),
                parts.cache.keptBaseShares(),
                parts.site.watchedShows(nowUs)));
  }

  /** On the site's thread, when the map has changed. */
  public void follow(SiteSurroundings surroundings) {
    surroundings.tell(parts.site);
  }
}
