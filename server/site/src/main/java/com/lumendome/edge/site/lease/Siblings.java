package com.lumendome.edge.site.lease;

import com.lumendome.edge.site.lease.SliceMessage.Report;
import com.lumendome.edge.site.link.LinkBudget;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;

/** The last report of each other machine of the site, and what follows from them. */
final class Siblings {
  /** Twelve reports are missing. */
  static final long SILENT_US = 300_000;

  /**
   * @param offered the largest floor share that this machine's former files have allowed since then
   */
  private record Heard(Report report, long atUs, double offered) {}

  private final String self;
  private final Map<String, Heard> last = new TreeMap<>();
  private final List<String> listedAtStart;
  private LinkTerms terms;

  /** See {@link LinkLease#largestFloorShare}. Until it is known, a sibling may have any. */
  private volatile double largestShare = 1;

  private long editedAtUs;
  private long tickedAtUs;

  /** The time for which this machine has run. One that was held up blames nobody for it. */
  private long awakeUs;

  Siblings(String self, LinkTerms terms, long nowUs) {
    this.self = self;
    this.terms = terms;
    listedAtStart = terms.machines().without(self);
    tickedAtUs = nowUs;
  }

  void follow(LinkTerms edited) {
    double share = terms.floorShare();
    last.replaceAll((_, it) -> new Heard(it.report, it.atUs, Math.max(it.offered, share)));
    editedAtUs =
        edited.link() == terms.link() && edited.floorShare() == terms.floorShare()
            ? editedAtUs
            : awakeUs;
    terms = edited;
    last.keySet().retainAll(terms.machines().ids());
  }

  void tick(long nowUs) {
    awakeUs += Math.min(nowUs - tickedAtUs, 2 * LinkBudget.TICK_US);
    tickedAtUs = nowUs;
    Map<String, Report> heard = heard();
    boolean hearsAll = heard.keySet().containsAll(terms.machines().without(self));
    double largest = Math.max(hearsAll ? 0 : largestShare, terms.alone() ? 0 : terms.floorShare());
    for (Report it : heard.values()) {
      largest = Math.max(largest, Math.max(it.floorShare(), it.holding().floor() / it.link()));
    }
    largestShare = largest;
  }

  double largestShare() {
    return largestShare;
  }

  void presumeLargestShare(double share) {
    largestShare = share;
  }

  /** False for one that was overtaken, or that is from no machine of this site. */
  boolean take(String from, Report report) {
    Heard before = last.get(from);
    boolean overtaken =
        before != null
            && before.report.incarnation() == report.incarnation()
            && before.report.sentUs() >= report.sentUs();
    if (overtaken || !terms.machines().ids().contains(from)) {
      return false;
    }
    last.put(from, new Heard(report, awakeUs, 0));
    return true;
  }

  /** The reports of those that are in touch, by id. */
  Map<String, Report> heard() {
    Map<String, Report> heard = new TreeMap<>();
    last.forEach(
        (id, it) -> {
          if (!isSilent(it)) {
            heard.put(id, it.report);
          }
        });
    return heard;
  }

  /**
   * The lowest link of any machine's file, since nothing tells which file is the newer. A silent
   * machine's counts until the link or the floor is edited here.
   */
  double link() {
    return lowest(terms.link(), Report::link);
  }

  /** The highest link that a silent machine may still go by, or 0. */
  double linkOfTheSilent() {
    return last.values().stream()
        .filter(this::isSilent)
        .mapToDouble(it -> it.report.link())
        .max()
        .orElse(0);
  }

  /** Each machine's floor, by the lowest of the files in the same way. */
  double floor() {
    return link() * lowest(terms.floorShare(), Report::floorShare);
  }

  /**
   * The most that a machine's floor may become. A large capacity raises none behind the back of a
   * silent machine, which may become the keeper and set aside what it last heard.
   */
  double mostFloor(String machine, double held) {
    double least = link() * LinkTerms.leastFloorShare(terms.machines().count());
    return terms.machines().without(self).stream().anyMatch(id -> wouldMissARise(id, machine))
        ? Math.min(floor(), Math.max(held, least))
        : floor();
  }

  /** One whose file lacked that machine has not heard it, and so leaves it an equal share. */
  private boolean wouldMissARise(String sibling, String machine) {
    Heard it = last.get(sibling);
    return it == null || (isSilent(it) && it.report.floors().containsKey(machine));
  }

  private double usualFloor() {
    return link() * terms.floorShare();
  }

  private double lowest(double own, ToDoubleFunction<Report> theirs) {
    double lowest = own;
    for (Heard it : last.values()) {
      if (!isSilent(it) || it.atUs > editedAtUs) {
        lowest = Math.min(lowest, theirs.applyAsDouble(it.report));
      }
    }
    return lowest;
  }

  /**
   * What a keeper must set aside for each machine, which may have its floor from another file. For
   * one that it does not hear or list, it takes the others' word too.
   */
  Map<String, Double> floors(double own) {
    Map<String, Double> floors = new TreeMap<>();
    last.values()
        .forEach(it -> it.report.floors().forEach((id, rate) -> floors.merge(id, rate, Math::max)));
    last.forEach(
        (id, it) ->
            floors.merge(
                id,
                Math.max(it.report.holding().floor(), it.offered * link()),
                (hearsay, said) -> isSilent(it) ? Math.max(hearsay, said) : said));
    floors.put(self, own);
    double usual = usualFloor();
    terms.machines().ids().forEach(id -> floors.merge(id, usual, Math::max));
    return floors;
  }

  /**
   * Raises the floor of each machine that has not been heard since this one started to the largest
   * that it can have. Its file may have another capacity, but none gives more than an equal share.
   */
  Map<String, Double> withRoomForTheUnheard(Map<String, Double> floors) {
    Map<String, Double> raised = new TreeMap<>(floors);
    for (String id : terms.machines().without(self)) {
      if (!last.containsKey(id) && listedAtStart.contains(id)) {
        raised.merge(
            id, link() * Math.min(largestShare, 1.0 / terms.machines().count()), Math::max);
      }
    }
    return raised;
  }

  private boolean isSilent(Heard it) {
    return awakeUs - it.atUs > SILENT_US;
  }
}
