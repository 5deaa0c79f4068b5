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

  /** Of a base layer. Sums of rates are rounded, and must not fall just short of a whole one. */
  private static final double ROUNDING = 1e-3;

  public static Thresholds of(MachineShare share) {
    return new Thresholds(
        share.places(),
        (int) Math.round(share.places() * SiteSpec.FAILOVER_RESERVE),
        share.rate() * LinkBudget.PAYLOAD_SHARE * MAX_BASE_SHARE,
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

  /** The base layers of the whole site that fit once it has lost a machine. */
  double carriedByTheRest() {
    return baseRate * Math.max(1, machines - 1);
  }

  /**
   * What it may take beside a silent sibling that had this much, and may have been far from full.
   */
  double rateBeside(double silentRate, double each) {
    double whole = Math.min(baseRate, (Math.floor(baseRate / each) + ROUNDING) * each);
    double survivable = survivableRate(each);
    return survivable
        + Math.max(0, (whole - survivable) * (1 - silentRate / Math.max(1, survivable)));
  }
}
