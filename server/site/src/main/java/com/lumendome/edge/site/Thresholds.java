package com.lumendome.edge.site;

import com.lumendome.config.SiteSpec;
import com.lumendome.edge.site.link.LinkBudget;
import com.lumendome.edge.site.link.MachineShare;
import com.lumendome.media.Bitrates;

/**
 * How far one machine fills: with newcomers, with viewers who have lost their site, and with those
 * who have nowhere else to go. Rates are message bytes a second, and {@code each} is that of one
 * viewer's base layer. See journal/admission-by-thresholds.md.
 *
 * @param places for newcomers
 * @param reserve how many more places displaced viewers have
 * @param baseRate the most that all base layers may take
 * @param machines of the site
 */
public record Thresholds(int places, int reserve, double baseRate, int machines) {
  /** Even in overload a tenth of the rate stays free, so that empty buffers can fill. */
  static final double MAX_BASE_SHARE = 0.9;

  /**
   * A tick of a very narrow link holds only a piece of a base layer, so every tick has a burst,
   * with its packet, its beat and the piece's head. Below 0.7 Mbps these take more than that tenth.
   */
  private static final double EVERY_TICKS_BURST = 194 * 1e6 / LinkBudget.TICK_US;

  /** The share that one last viewer of a lost machine may bring the base layers up to. */
  private static final double MAX_SHARE_WITH_THE_LAST = 0.95;

  /** Of a base layer. Sums of rates are rounded, and must not fall just short of a whole one. */
  private static final double ROUNDING = 1e-3;

  public static Thresholds of(MachineShare share) {
    double rate = share.rate() * LinkBudget.PAYLOAD_SHARE;
    return new Thresholds(
        share.places(),
        (int) Math.round(share.places() * SiteSpec.FAILOVER_RESERVE),
        Math.clamp(rate - EVERY_TICKS_BURST, 0, rate * MAX_BASE_SHARE),
        share.machines());
  }

  /** The most viewers of such a show that it takes while no machine has failed. */
  public int mostViewers(Bitrates show, boolean besideOtherSites) {
    double each = BaseRates.nominal(show);
    int survivable = (int) (survivableRate(each) / each);
    int besideReserve = (int) (baseRate / each) - (besideOtherSites ? reserve : 0);
    return Math.min(survivable, Math.max(places, besideReserve));
  }

  /**
   * What it may take so that the other machines can carry its viewers, and it their part. A viewer
   * cannot be split, so this counts in whole ones.
   */
  double survivableRate(double each) {
    long whole = (long) (baseRate / each);
    long viewers = whole * (machines - 1) / machines;
    return machines == 1 ? baseRate : Math.min(baseRate, (Math.max(1, viewers) + ROUNDING) * each);
  }

  /**
   * What it may take with one more of a lost sibling's viewers. Where shows differ, the room for
   * the last of those can be in pieces at several machines, so each lets one reach past its limit.
   */
  double rateWithTheLast(double each) {
    return Math.min(baseRate + each, utmostRate());
  }

  /** What its base layers never pass, whoever that last viewer is. */
  double utmostRate() {
    return machines > 2 ? baseRate * MAX_SHARE_WITH_THE_LAST / MAX_BASE_SHARE : baseRate;
  }

  /** The base layers of the whole site that fit once it has lost a machine. */
  double carriedByTheRest() {
    return baseRate * Math.max(1, machines - 1);
  }

  /** What it may take beside silent or drained siblings that had this much, which may be little. */
  double rateBeside(double silentRate, double each) {
    double whole = Math.min(baseRate, (Math.floor(baseRate / each) + ROUNDING) * each);
    double survivable = survivableRate(each);
    return survivable
        + Math.max(0, (whole - survivable) * (1 - silentRate / Math.max(1, survivable)));
  }
}
