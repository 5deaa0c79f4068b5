package com.lumendome.edge.steering;

import com.lumendome.media.Digest;
import com.lumendome.node.config.SteeringMode;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * A site's viewers at one moment, without those that are on their way to another.
 *
 * @param staying oldest first
 * @param guests among those staying, by their homes
 * @param price counts the viewers that are on their way here
 */
record Census(
    SteeringMode mode,
    long atUs,
    List<Steerable> staying,
    Map<String, List<Steerable>> guests,
    Set<Digest> shows,
    LinkPrice price) {

  /**
   * Walks the viewers.
   *
   * @param rate the bytes a second that the site can send
   * @param arriving the budgets of viewers that are on their way here
   */
  static Census of(SteeringMode mode, SteeringSite site, double rate, double arriving, long nowUs) {
    List<Steerable> staying = new ArrayList<>(site.viewerCount());
    Map<String, List<Steerable>> guests = new TreeMap<>();
    Set<Digest> shows = new LinkedHashSet<>();
    for (Steerable viewer : site.viewers()) {
      Residence residence = viewer.residence();
      if (residence.leavingUntilUs <= nowUs) {
        staying.add(viewer);
        shows.add(viewer.show());
        if (residence.home != null) {
          guests.computeIfAbsent(residence.home, _ -> new ArrayList<>()).add(viewer);
        }
      }
    }
    LinkPrice price =
        mode == SteeringMode.LOAD
            ? new LinkPrice(staying.size(), site.linkRate())
            : LinkPrice.of(staying, rate);
    return new Census(mode, nowUs, staying, guests, shows, price.with(arriving));
  }

  int guestCount() {
    return guests.values().stream().mapToInt(List::size).sum();
  }

  /** What a viewer adds to a price. */
  double budgetOf(Steerable viewer) {
    return mode == SteeringMode.LOAD ? 1 : viewer.baseRate();
  }

  /** Below this price, nobody is sent away. */
  double amplePrice() {
    return mode == SteeringMode.PRICE ? LinkPrice.AMPLE : 0;
  }

  /**
   * Samples each viewer's picture, and returns the mean level of those that the price holds back.
   * It is NaN if there are none.
   */
  double sampleLevels() {
    double present = price.value();
    double sum = 0;
    int count = 0;
    for (Steerable viewer : staying) {
      Picture picture = viewer.residence().picture;
      picture.sample(viewer.level(atUs), atUs);
      if (!Double.isNaN(picture.level()) && viewer.usableRate() * present > viewer.baseRate()) {
        sum += picture.level();
        count++;
      }
    }
    return count == 0 ? Double.NaN : sum / count;
  }
}
