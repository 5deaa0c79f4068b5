package com.lumendome.edge.site.neighbors;

import com.lumendome.edge.site.link.LinkBudget;
import com.lumendome.edge.site.neighbors.SiteReport.Condition;
import com.lumendome.edge.site.neighbors.SiteReport.Room;
import com.lumendome.machine.Peers;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Exchanges {@link SiteReport}s with this site's neighbors and refuges, and with the sites to which
 * it is either. It alone decides that another site is lost. See journal/one-report.md.
 */
public final class NeighborWatch {
  private static final long REPORT_EVERY_US = 100_000;

  /** Three reports are missing. A player asks its standby after as long a silence. */
  static final long LOST_US = 350_000;

  /** Longer than a viewer looks for a site after it was last heard. */
  private static final long VIEWERS_KEPT_US = 6_000_000;

  /** A site that is not a neighbor is no longer written to after so long a silence. */
  private static final long FORGET_US = 60_000_000;

  /** The viewers of a site that fails have all found another by then, a drained one's too. */
  private static final long FAILOVER_US = 10_000_000;

  /**
   * A site that comes and goes, or is itself at its limit, has room for less than this at a time.
   */
  private static final long STEADY_US = 5_000_000;

  /** A site's largest audience is remembered for one to two of these. */
  private static final long AUDIENCE_PERIOD_US = 300_000_000;

  /** Names take 8 bytes a viewer, and a refuge is seldom needed and far away. */
  private static final long NAMES_TO_REFUGES_US = 1_000_000;

  private static final long LONG_AGO = Long.MIN_VALUE / 2;

  private final Peers peers;
  private final Map<String, Watched> sites = new TreeMap<>();
  private Set<String> neighbors = Set.of();
  private Set<String> far = Set.of();
  private List<String> siblings = List.of();
  private long reportAtUs;
  private long tickedAtUs;
  private long heldUpUs;
  private boolean ownSiteTakesNewcomers = true;

  /**
   * The time for which this site has been running. A site that was held up blames nobody for it.
   */
  private long awakeUs;

  private record Roll(SiteReport report, long atUs) {}

  private final class Watched {
    /** The recent reports that name its viewers, newest first. */
    final ArrayDeque<Roll> rolls = new ArrayDeque<>();

    /** Null unless it is a sibling that tells of such viewers. */
    long @Nullable [] unheardKeys;

    @Nullable SiteReport last;
    long heardAtUs = awakeUs;
    long wellAtUs = LONG_AGO;
    long roomSinceUs = LONG_AGO;
    long reliedOnAtUs = LONG_AGO;
    long sentNamesAtUs = LONG_AGO;

    /** The most viewers that it has heard, in this period and in the one before. */
    int most;

    int mostBefore;
    long periodEndsUs = awakeUs + AUDIENCE_PERIOD_US;

    void count(int heardViewers) {
      if (awakeUs >= periodEndsUs) {
        periodEndsUs = awakeUs + AUDIENCE_PERIOD_US;
        mostBefore = most;
        most = 0;
      }
      most = Math.max(most, heardViewers);
    }

    /** Those whom it has stopped hearing, or has room for and may never have heard. */
    int unheard(SiteReport report) {
      return Math.max(Math.max(most, mostBefore), report.offer.capacity()) - report.heardViewers;
    }

    /** A sibling may have given away the place of one that it named a moment ago. */
    boolean hasHad(long viewer) {
      if (unheardKeys == null) {
        return rolls.stream().anyMatch(it -> it.report.lists(viewer));
      }
      return Arrays.binarySearch(unheardKeys, viewer) >= 0
          || (!rolls.isEmpty() && rolls.getFirst().report.lists(viewer));
    }

    boolean lost() {
      return awakeUs - heardAtUs > LOST_US;
    }

    @Nullable SiteReport latest() {
      return lost() ? null : last;
    }

    boolean offers(Predicate<Room> test) {
      return last != null && well() && test.test(last.offer.room());
    }

    boolean takesNewcomers() {
      return offers(room -> room == Room.NEWCOMERS);
    }

    boolean hasSteadyRoom() {
      return takesNewcomers() && awakeUs - roomSinceUs > STEADY_US;
    }

    boolean well() {
      return last != null && !lost() && last.condition == Condition.WELL;
    }
  }

  public NeighborWatch(Peers peers, long nowUs) {
    this.peers = peers;
    reportAtUs = nowUs;
    tickedAtUs = nowUs;
  }

  public static boolean handles(byte[] message) {
    return SiteReport.handles(message);
  }

  void change(Set<String> latest) {
    neighbors = Set.copyOf(latest);
    latest.forEach(this::watched);
  }

  void changeSiblings(List<String> latest) {
    siblings = latest;
    sites.forEach((id, site) -> site.unheardKeys = latest.contains(id) ? site.unheardKeys : null);
  }

  /** Takes the sites that are not its neighbors, and whose neighbor it is not. */
  void changeFarSites(Set<String> latest) {
    far = latest;
  }

  /** Call it before each report, for each site that this one's viewers are told is a refuge. */
  void relyOn(String refuge) {
    watched(refuge).reliedOnAtUs = awakeUs;
  }

  public void receive(String from, byte[] message) {
    if (SiteReport.isGreeting(message)) {
      relyOn(from);
      return;
    }
    SiteReport report = SiteReport.decode(message);
    if (far.contains(from) && !sites.containsKey(from) && !report.namesViewers()) {
      return; // It was once a refuge of this site, and has yet to notice that it no longer is.
    }
    Watched site = watched(from);
    site.roomSinceUs = site.last == null || site.takesNewcomers() ? site.roomSinceUs : awakeUs;
    site.last = report;
    site.count(report.heardViewers);
    site.heardAtUs = awakeUs;
    site.wellAtUs = site.well() ? awakeUs : site.wellAtUs;
    if (report.namesViewers()) {
      site.rolls.addFirst(new Roll(report, awakeUs));
      // Counted from its last report, so that a dead site's viewers stay known.
      site.rolls.removeIf(roll -> awakeUs - roll.atUs > VIEWERS_KEPT_US);
    }
  }

  /** Moves the time on, and says whether this site's own report is due. */
  public boolean tick(long nowUs) {
    long stepUs = Math.min(nowUs - tickedAtUs, 2 * LinkBudget.TICK_US);
    awakeUs += stepUs;
    heldUpUs = nowUs - tickedAtUs - stepUs;
    tickedAtUs = nowUs;
    return nowUs >= reportAtUs;
  }

  /** For how long this site did not run before the present tick. */
  public long heldUpUs() {
    return heldUpUs;
  }

  /** By its last report. A few viewers who have fallen silent say nothing against a site. */
  public boolean ownSiteTakesNewcomers() {
    return ownSiteTakesNewcomers;
  }

  public void report(SiteReport own, long nowUs) {
    ownSiteTakesNewcomers =
        own.offer.room() == Room.NEWCOMERS && own.condition != Condition.LOST_ITS_CROWD;
    reportAtUs = nowUs + REPORT_EVERY_US - LinkBudget.TICK_US / 2;
    sites.entrySet().removeIf(it -> isForgotten(it.getKey(), it.getValue()));
    byte[] whole = own.encode();
    byte[] bare = own.withoutViewers().encode();
    for (Map.Entry<String, Watched> entry : sites.entrySet()) {
      Watched site = entry.getValue();
      boolean namesDue =
          own.namesViewers()
              && site.reliedOnAtUs == awakeUs
              && awakeUs - site.sentNamesAtUs >= NAMES_TO_REFUGES_US;
      site.sentNamesAtUs = namesDue ? awakeUs : site.sentNamesAtUs;
      peers.send(entry.getKey(), namesDue || !far.contains(entry.getKey()) ? whole : bare);
    }
  }

  /** A far site shows by naming its viewers that it still relies on this one. */
  private boolean isForgotten(String id, Watched site) {
    Roll roll = site.rolls.peekFirst();
    long neededAtUs = !far.contains(id) ? site.heardAtUs : roll == null ? LONG_AGO : roll.atUs;
    return !neighbors.contains(id) && awakeUs - Math.max(neededAtUs, site.reliedOnAtUs) > FORGET_US;
  }

  long awakeUs() {
    return awakeUs;
  }

  /** Whether any other site could lose its viewers to this one. */
  public boolean anyOtherSite() {
    return !siblings.containsAll(sites.keySet());
  }

  /** Its neighbors, and the sites whose neighbor it is. */
  public List<String> all() {
    return sites.keySet().stream().filter(id -> !far.contains(id)).toList();
  }

  /**
   * The sites that this one hears, and whose viewers can reach them as far as it knows. Far ones
   * come last.
   */
  public List<String> vouchedFor() {
    return where(
            site ->
                site.last != null
                    && !site.lost()
                    && site.last.condition != Condition.LOST_ITS_CROWD)
        .stream()
        .sorted(Comparator.comparing(far::contains))
        .toList();
  }

  /**
   * The room at a neighbor or a refuge. One that has yet to speak is worth a try.
   *
   * @param cutOff this site cannot reach its registrars, so a neighbor's silence says nothing, and
   *     only a player can find out whether its viewer plays there too
   */
  int placesAt(String id, boolean cutOff) {
    Watched site = watched(id);
    int places = site.last == null ? 1 : Math.max(0, site.last.offer.places());
    if (site.lost()) {
      return cutOff ? Math.max(1, places) : 0;
    }
    return places;
  }

  /** Whether that machine says that it would admit a newcomer. One that has yet to speak may. */
  boolean mayTakeNewcomers(String id) {
    Watched site = watched(id);
    return site.last == null || site.last.offer.room() == Room.NEWCOMERS;
  }

  /** Takes the viewers whose places a sibling holds besides those that its report names. */
  void holdsUnheard(String sibling, long[] sortedKeys) {
    watched(sibling).unheardKeys = sortedKeys;
  }

  /**
   * The siblings that hold a place for this viewer, and the other sites that have had it lately.
   */
  public List<String> lateSitesOf(String viewer) {
    long key = ViewerKey.of(viewer);
    return where(site -> site.hasHad(key));
  }

  /** How many newcomers that site admits when it is empty, by its last report. */
  int placesOf(String id) {
    SiteReport report = watched(id).last;
    return report == null ? 0 : report.offer.capacity();
  }

  /** By its last report, however old that is. */
  boolean wasDraining(String id) {
    SiteReport report = watched(id).last;
    return report != null && report.condition == Condition.DRAINING;
  }

  public boolean anyInTrouble(List<String> ids) {
    return ids.stream().map(sites::get).anyMatch(site -> site == null || !site.well());
  }

  public boolean failoverUnderWay() {
    return sites.values().stream()
        .anyMatch(site -> !site.well() && awakeUs - site.wellAtUs < FAILOVER_US);
  }

  /** Whether a neighbor would admit a viewer on its word alone. */
  public boolean roomForNewcomers() {
    return anyNeighbor(Watched::takesNewcomers);
  }

  /** The same, of a neighbor that has said so for a while, and so may be relied on. */
  public boolean steadyRoomForNewcomers() {
    return anyNeighbor(Watched::hasSteadyRoom);
  }

  /**
   * How many viewers this machine may send on to the free places of such neighbors. Its siblings
   * may do the same, and other sites too, for which half are left.
   */
  public long ownPartOfSteadyPlaces() {
    long free = 0;
    for (String id : neighbors) {
      Watched site = watched(id);
      if (site.last != null && site.hasSteadyRoom() && !siblings.contains(id)) {
        free += Math.max(0, (long) site.last.offer.capacity() - site.last.heardViewers);
      }
    }
    return free / 2 / (1 + siblings.size());
  }

  /**
   * Whether newcomers may be better off elsewhere while this site lacks its registrars: a neighbor
   * invites them, or there are neighbor sites and this one hears no other site at all. The machines
   * of a site share its path, so they say nothing of that.
   */
  public boolean othersMayDoBetter() {
    return roomForNewcomers()
        || (!siblings.containsAll(neighbors)
            && siblings.containsAll(where(site -> site.latest() != null)));
  }

  /** Whether a neighbor that is well has places for displaced viewers. */
  public boolean placesForDisplaced() {
    return anyNeighbor(site -> site.well() && site.last != null && site.last.offer.places() > 0);
  }

  /** Whether this site's own viewers have somewhere to go. */
  public boolean roomForDisplaced() {
    return anyNeighbor(site -> site.offers(room -> room != Room.NOBODY));
  }

  /**
   * How many viewers may be unable to reach a neighbor that seems well, and so have to come here:
   * all whom the neighbors could have and do not hear. Nothing tells them from false claims.
   */
  public long unprovenCapacity() {
    long unheard = 0;
    for (String id : neighbors) {
      Watched site = watched(id);
      SiteReport report = site.latest();
      unheard += report == null ? 0 : site.unheard(report);
    }
    return unheard;
  }

  public boolean servedByDrainingSite(String viewer) {
    return isServed(ViewerKey.of(viewer), Condition.DRAINING);
  }

  public boolean servedByWellSite(String viewer) {
    return isServed(ViewerKey.of(viewer), Condition.WELL);
  }

  private boolean isServed(long viewer, Condition by) {
    for (Map.Entry<String, Watched> site : sites.entrySet()) {
      SiteReport report = site.getValue().latest();
      Roll roll = site.getValue().rolls.peekFirst();
      if (report != null && report.condition == by && roll != null && roll.report.lists(viewer)) {
        return true;
      }
    }
    return false;
  }

  private boolean anyNeighbor(Predicate<Watched> test) {
    return neighbors.stream().map(this::watched).anyMatch(test);
  }

  private List<String> where(Predicate<Watched> test) {
    return sites.entrySet().stream()
        .filter(it -> test.test(it.getValue()))
        .map(Map.Entry::getKey)
        .toList();
  }

  private Watched watched(String id) {
    return sites.computeIfAbsent(id, _ -> new Watched());
  }
}
