package com.lumendome.edge.site.lease;

import com.lumendome.edge.site.link.LinkBudget;
import com.lumendome.edge.site.link.LinkDemand;
import com.lumendome.edge.site.link.LinkShare;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;

/**
 * Divides a rate among machines so that their auctions come to one price. A machine's part goes by
 * its viewers' base layers, which follow a join at once, times a factor that grows while its price
 * is above the others'. journal/machines-of-a-site.md compares other rules.
 */
final class SliceTargets {
  /** By so much a second the log of a factor follows a difference of the prices' logs. */
  private static final double GAIN = 1;

  /** A factor returns to 1 over this time, so that none is left over from a past crowd. */
  private static final double FADE_S = 10;

  /** No price counts as less than this part of the highest, since one of 0 has no log. */
  private static final double LEAST_PRICE_SHARE = 0.25;

  /** A price that is high for want of CPU or of sources does not fall with more link. */
  private static final double MOST_LOG_FACTOR = Math.log(2);

  private final Map<String, Double> logFactors = new HashMap<>();

  /** Call it once a tick. */
  Map<String, Double> divide(double rate, double idleRate, Map<String, LinkDemand> demands) {
    follow(demands);
    ToDoubleFunction<String> least = leastRates(rate, idleRate, demands);
    Map<String, Double> weights = new TreeMap<>();
    demands.forEach(
        (id, demand) ->
            weights.put(
                id, 1 + demand.baseBytesPerSecond() * Math.exp(logFactors.getOrDefault(id, 0.0))));
    double weightLeft = weights.values().stream().mapToDouble(Double::doubleValue).sum();
    double left = rate;
    Map<String, Double> targets = new TreeMap<>();
    Comparator<Map.Entry<String, Double>> neediestFirst =
        Comparator.comparingDouble(it -> -least.applyAsDouble(it.getKey()) / it.getValue());
    for (Map.Entry<String, Double> each :
        weights.entrySet().stream().sorted(neediestFirst).toList()) {
      double target =
          Math.max(
              least.applyAsDouble(each.getKey()), left * Math.min(1, each.getValue() / weightLeft));
      targets.put(each.getKey(), target);
      left -= target;
      weightLeft -= each.getValue();
    }
    return targets;
  }

  /** Base layers come first, whatever the prices, and then what an idle machine keeps. */
  private static ToDoubleFunction<String> leastRates(
      double rate, double idleRate, Map<String, LinkDemand> demands) {
    ToDoubleFunction<String> base =
        id ->
            demands.getOrDefault(id, LinkDemand.NONE).baseBytesPerSecond()
                / (LinkBudget.PAYLOAD_SHARE * LinkShare.MAX_BASE_SHARE);
    ToDoubleFunction<String> idle = id -> Math.max(0, idleRate - base.applyAsDouble(id));
    double bases = demands.keySet().stream().mapToDouble(base).sum();
    double idles = demands.keySet().stream().mapToDouble(idle).sum();
    double baseShare = Math.min(1, rate / Math.max(1, bases));
    double idleShare = Math.clamp((rate - bases) / Math.max(1, idles), 0, 1);
    return id -> baseShare * base.applyAsDouble(id) + idleShare * idle.applyAsDouble(id);
  }

  private void follow(Map<String, LinkDemand> demands) {
    logFactors.keySet().retainAll(demands.keySet());
    double top = demands.values().stream().mapToDouble(LinkDemand::price).max().orElse(0);
    ToDoubleFunction<LinkDemand> logPrice =
        it -> top == 0 ? 0 : Math.log(Math.max(LEAST_PRICE_SHARE, it.price() / top));
    double base = 1;
    double sum = 0;
    for (LinkDemand demand : demands.values()) {
      base += demand.baseBytesPerSecond();
      sum += demand.baseBytesPerSecond() * logPrice.applyAsDouble(demand);
    }
    double mean = sum / base;
    demands.forEach(
        (id, demand) -> {
          double log = logFactors.getOrDefault(id, 0.0);
          double pull =
              demand.baseBytesPerSecond() == 0 ? 0 : logPrice.applyAsDouble(demand) - mean;
          log += (GAIN * pull - log / FADE_S) * LinkBudget.TICK_US / 1e6;
          logFactors.put(id, Math.clamp(log, -MOST_LOG_FACTOR, MOST_LOG_FACTOR));
        });
  }
}
