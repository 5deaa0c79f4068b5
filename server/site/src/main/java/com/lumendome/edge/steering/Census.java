package com.lumendome.edge.steering;

import com.lumendome.config.SteeringMode;
import com.lumendome.media.Digest;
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
    List<String> siblings,
    Set<Digest> shows,
    LinkPrice price) {

  private record Part(
      List<Steerable> staying,
      Map<String, List<Steerable>> guests,
      Set<Digest> shows,
      LinkPrice.Rates rates) {
    static Part of(List<? extends Steerable> viewers, long nowUs) {
      List<Steerable> staying = new ArrayList<>(viewers.size());
      Map<String, List<Steerable>> guests = new TreeMap<>();
      Set<Digest> shows = new LinkedHashSet<>();
      for (Steerable viewer : viewers) {
        Residence residence = viewer.residence();
        if (residence.leavingUntilUs <= nowUs) {
          staying.add(viewer);
          shows.add(viewer.show());
          if (residence.home != null) {
            guests.computeIfAbsent(residence.home, _ -> new ArrayList<>()).add(viewer);
          }
        }
      }
      return new Part(staying, guests, shows, new LinkPrice.Rates(staying));
    }
  }

  private record Levels(double sum, int count) {}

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
    List<Part> parts = site.inParts(site.viewers(), viewers -> Part.of(viewers, nowUs));
    for (Part part : parts) {
      staying.addAll(part.staying);
      shows.addAll(part.shows);
      part.guests.forEach(
          (home, some) -> guests.computeIfAbsent(home, _ -> new ArrayList<>()).addAll(some));
    }
    LinkPrice price =
        mode == SteeringMode.LOAD
            ? new LinkPrice(staying.size(), site.linkRate())
            : LinkPrice.of(parts.stream().map(Part::rates).toList(), rate);
    return new Census(mode, nowUs, staying, guests, site.siblings(), shows, price.with(arriving));
  }

  /** Those of other sites, and not of this site's other machines. */
  int guestCount() {
    return guests.entrySet().stream()
        .filter(home -> !siblings.contains(home.getKey()))
        .mapToInt(home -> home.getValue().size())
        .sum();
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
  double sampleLevels(SteeringSite site) {
    List<Levels> parts = site.inParts(staying, this::sample);
    int count = parts.stream().mapToInt(Levels::count).sum();
    return count == 0 ? Double.NaN : parts.stream().mapToDouble(Levels::sum).sum() / count;
  }

  private Levels sample(List<Steerable> viewers) {
    double present = price.value();
    double sum = 0;
    int count = 0;
    for (Steerable viewer : viewers) {
      Picture picture = viewer.residence().picture;
      picture.sample(viewer.level(atUs), atUs);
      if (!Double.isNaN(picture.level()) && viewer.usableRate() * present > viewer.baseRate()) {
        sum += picture.level();
        count++;
      }
    }
    return new Levels(sum, count);
  }
}
