package com.lumendome.edge.site;

import com.lumendome.edge.site.PlaceList.Place;
import com.lumendome.edge.site.PlaceList.Use;
import com.lumendome.edge.site.link.LinkBudget;
import com.lumendome.edge.site.link.LinkShare;
import com.lumendome.edge.site.neighbors.NeighborWatch;
import com.lumendome.edge.site.neighbors.ViewerKey;
import com.lumendome.edge.site.session.AdmissionState;
import com.lumendome.edge.site.session.AdmissionState.Ground;
import com.lumendome.edge.site.session.Session;
import com.lumendome.machine.Peers;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The places at a site's other machines. A place is its viewer's in the whole site: that viewer may
 * take it up at any machine, and no machine gives it to another. So each machine tells the others
 * whose places it holds, and the last word of one that falls silent stands.
 */
final class SiblingPlaces {
  private static final long TELL_EVERY_US = 200_000;

  /**
   * By then a dead machine's viewers have turned up, if they ever will. So have those of one that
   * is cut off with more viewers than its floor carries, since their buffers have run down.
   */
  private static final long LAST_WORD_US = 60_000_000;

  /** Some places, and their base layers' bytes a second. */
  record Sum(int viewers, double baseRate) {
    static final Sum NONE = new Sum(0, 0);

    static Sum of(Stream<Place> places) {
      return places.map(it -> new Sum(1, it.baseRate())).reduce(NONE, Sum::plus);
    }

    Sum plus(Sum more) {
      return new Sum(viewers + more.viewers, baseRate + more.baseRate);
    }
  }

  private record Word(PlaceList list, long atUs, Sum all, Sum idle, Sum kept, int unconfirmed) {
    Word(PlaceList list, long atUs) {
      this(
          list,
          atUs,
          Sum.of(list.places()),
          Sum.of(list.places().filter(it -> it.use() == Use.IDLE || it.use() == Use.KEPT)),
          Sum.of(list.places().filter(it -> it.use() == Use.KEPT)),
          (int) list.places().filter(it -> it.ground() == Ground.UNCONFIRMED).count());
    }
  }

  /**
   * What the siblings' words add to the totals of a {@link LinkShare}.
   *
   * @param idle the part of those totals that is not in use
   * @param kept the part of that which has no connection
   * @param unconfirmed how many in those totals are {@link Ground#UNCONFIRMED}
   * @param unheard the places at silent machines, which are not in those totals
   * @param beyondFloors the part of their base rate for which no floor is set aside
   */
  record Count(Sum idle, Sum kept, int unconfirmed, Sum unheard, double beyondFloors) {
    static final Count NONE = new Count(Sum.NONE, Sum.NONE, 0, Sum.NONE, 0);
  }

  private final Peers peers;
  private final NeighborWatch watch;
  private final Map<String, Word> words = new TreeMap<>();
  private List<String> siblings = List.of();
  private Map<String, Double> silentFloors = Map.of();
  private long tellAtUs = Long.MIN_VALUE;

  SiblingPlaces(Peers peers, NeighborWatch watch) {
    this.peers = peers;
    this.watch = watch;
  }

  void changeSiblings(List<String> latest) {
    siblings = latest;
    words.keySet().retainAll(latest);
  }

  void receive(String from, byte[] message, long nowUs) {
    if (siblings.contains(from)) {
      words.put(from, new Word(PlaceList.decode(message), nowUs));
    }
  }

  /** Call it at each tick. */
  Count count(LinkShare share) {
    silentFloors = share.silentFloors();
    Sum idle = Sum.NONE;
    Sum kept = Sum.NONE;
    int unconfirmed = 0;
    Sum unheard = Sum.NONE;
    double beyondFloors = 0;
    for (Map.Entry<String, Word> each : words.entrySet()) {
      Word word = each.getValue();
      Double floor = silentFloors.get(each.getKey());
      if (floor == null) {
        idle = idle.plus(word.idle);
        kept = kept.plus(word.kept);
        unconfirmed += word.unconfirmed;
      } else {
        double carried = floor * LinkBudget.PAYLOAD_SHARE * LinkShare.MAX_BASE_SHARE;
        unheard = unheard.plus(word.all);
        beyondFloors += Math.max(0, word.all.baseRate - carried);
      }
    }
    return new Count(idle, kept, unconfirmed, unheard, beyondFloors);
  }

  boolean isDue(long nowUs) {
    return !siblings.isEmpty() && nowUs >= tellAtUs;
  }

  /** Takes this machine's open sessions, and the ended ones whose places it keeps. */
  void tell(Stream<Session> holders, long nowUs) {
    tellAtUs = nowUs + TELL_EVERY_US - LinkBudget.TICK_US / 2;
    PlaceList own =
        PlaceList.of(
            holders
                .filter(it -> it.place().ground != Ground.GUEST && it.place().isFirm())
                .map(it -> placeOf(it, nowUs)));
    byte[] message = own.encode();
    siblings.forEach(id -> peers.send(id, message));
    words.values().removeIf(word -> nowUs - word.atUs >= LAST_WORD_US);
    words.replaceAll((id, word) -> isSilent(id) ? withoutThoseWhoLeft(word, own) : word);
  }

  /** False while a sibling runs 0.6.0, which knows places only by their number. */
  boolean allGoByName() {
    return siblings.stream().allMatch(id -> words.containsKey(id) || isSilent(id));
  }

  /** The place that another machine holds for this viewer, whose base layer has this rate. */
  @Nullable AdmissionState heldFor(String viewer, double rate, long nowUs) {
    long key = ViewerKey.of(viewer);
    for (Word word : words.values()) {
      Place place = word.list.find(key);
      if (place != null) {
        return new AdmissionState(place.ground(), watch.lateSitesOf(viewer), rate, nowUs);
      }
    }
    return null;
  }

  boolean isAtHeardSibling(long viewer, Use use) {
    return lists(false).anyMatch(list -> list.has(viewer, use));
  }

  boolean isAtSilentSibling(long viewer) {
    return lists(true).anyMatch(list -> list.find(viewer) != null);
  }

  private Stream<PlaceList> lists(boolean silent) {
    return words.entrySet().stream()
        .filter(it -> isSilent(it.getKey()) == silent)
        .map(it -> it.getValue().list);
  }

  private boolean isSilent(String id) {
    return silentFloors.containsKey(id);
  }

  private Word withoutThoseWhoLeft(Word word, PlaceList own) {
    Stream<Place> left =
        word.list
            .places()
            .filter(it -> !own.has(it.viewer(), Use.BIDDING))
            .filter(it -> !isAtHeardSibling(it.viewer(), Use.BIDDING))
            .filter(it -> !watch.servedByAnotherSite(it.viewer()))
            // Nobody knows any more whether they bid there, or are idle.
            .map(it -> new Place(it.viewer(), it.ground(), Use.ASKING, it.baseRate()));
    return new Word(PlaceList.of(left), word.atUs);
  }

  private static Place placeOf(Session session, long nowUs) {
    boolean idle =
        session.askedToLeave() || session.clock.silentUs(nowUs) >= OwnCondition.UNHEARD_US;
    Use use = idle ? Use.IDLE : session.bid() == null ? Use.ASKING : Use.BIDDING;
    return new Place(
        session.viewerKey,
        session.place().ground,
        session.open() ? use : Use.KEPT,
        session.place().baseBytesPerSecond);
  }
}
