package com.lumendome.node.tickets;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.media.Digest;
import com.lumendome.node.http.Json;
import com.lumendome.node.keys.Ticket;
import java.text.Normalizer;
import java.util.Collections;
import java.util.Comparator;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;

/**
 * What a ticket's signature cannot tell. Merging takes the larger of each entry, so nodes that
 * merge the same changes agree, in any order and however often.
 *
 * @param viewers the serial of each revoked viewer's latest revocation, by {@link #revocationKey},
 *     and for one show by that key, a slash and the show's id. A ticket that carries a lower one
 *     was issued before it
 * @param shows each show that an origin has listed, or that has been unpublished, by id
 * @param keys by the id of a ticket key; by a show's id, for when the last of its tickets expires;
 *     and each {@link SharedNumber}
 */
public record AccessRules(
    Map<String, Long> viewers, Map<String, Listing> shows, Map<String, KeyUse> keys) {
  public static final AccessRules NONE = new AccessRules(Map.of(), Map.of(), Map.of());

  /** Every node holds all revocations, and one with an empty disk fetches them: 9 MB at most. */
  static final int MAX_REVOCATIONS = 100_000;

  /**
   * The entry of {@link #keys} that is above the date of every ticket that an origin dated, because
   * it may have missed a revocation. It is in seconds, and serials are in milliseconds.
   */
  public static final String DATED_SALES = "dated-sales";

  private static final String EXACT = "=";

  /** A show's title, and its latest unpublishing or return. The serial is 0 before the first. */
  public record Listing(long serial, boolean unpublished, String title) {
    private static final Comparator<Listing> ORDER =
        Comparator.comparingLong(Listing::serial).thenComparing(Listing::unpublished);

    public Listing {
      Json.requirePresent(title);
    }

    /** What follows this unpublishing when the show is published again. */
    public Listing returned() {
      return new Listing(serial + 1, false, title);
    }

    /** An id has one title, which either side may not know. */
    private Listing merge(Listing other) {
      Listing later = ORDER.compare(this, other) > 0 ? this : other;
      return new Listing(
          later.serial, later.unpublished, title.compareTo(other.title) > 0 ? title : other.title);
    }
  }

  /**
   * What origins know of a ticket key.
   *
   * @param passSecret hex; empty in what the operator is shown
   * @param lastExpiryS no ticket of this key expires later, in seconds since 1970
   */
  public record KeyUse(String passSecret, long lastExpiryS) {
    public KeyUse {
      Json.requirePresent(passSecret);
    }

    private KeyUse merge(KeyUse other) {
      return new KeyUse(
          passSecret.compareTo(other.passSecret) > 0 ? passSecret : other.passSecret,
          Math.max(lastExpiryS, other.lastExpiryS));
    }
  }

  public AccessRules {
    viewers = sorted(viewers);
    shows = sorted(shows);
    keys = sorted(keys);
    shows.keySet().forEach(Digest::parse);
  }

  /**
   * The rules are kept for good, on many disks, so they hold no viewer's name. Names that differ
   * only in how Unicode composes them look the same to the operator, and so share a key.
   */
  public static String viewerKey(String viewer) {
    return Digest.of(Normalizer.normalize(viewer, Normalizer.Form.NFC).getBytes(UTF_8)).toString();
  }

  /**
   * One name's alone. For a name in normal form, which nearly all are, it is its {@link
   * #viewerKey}.
   */
  public static String revocationKey(String viewer) {
    return Digest.of(viewer.getBytes(UTF_8)) + (Ticket.isNormalForm(viewer) ? "" : EXACT);
  }

  boolean needsExactNames() {
    return viewers.keySet().stream().anyMatch(key -> key.contains(EXACT));
  }

  public static AccessRules ofViewer(String viewer, long serial) {
    return new AccessRules(Map.of(revocationKey(viewer), serial), Map.of(), Map.of());
  }

  public static AccessRules ofViewerInShows(String viewer, Set<String> showIds, long serial) {
    return new AccessRules(
        showIds.stream()
            .collect(Collectors.toMap(id -> revocationKey(viewer) + "/" + id, _ -> serial)),
        Map.of(),
        Map.of());
  }

  /** A key of {@link #viewers} for a log, which holds no names either. */
  public static String describe(String key) {
    return key.replaceFirst("^(.{12}).{52}", "viewer $1")
        .replace("/", " in show ")
        .replaceAll("\\p{Cc}", "?");
  }

  public static AccessRules ofShows(Map<String, Listing> shows) {
    return new AccessRules(Map.of(), shows, Map.of());
  }

  public static AccessRules ofKeys(Map<String, KeyUse> keys) {
    return new AccessRules(Map.of(), Map.of(), keys);
  }

  public long viewerSerial(String viewerKey) {
    return viewers.getOrDefault(viewerKey, 0L);
  }

  /** Of the latest revocation that covers the viewer's tickets for this show. */
  public long viewerSerial(String viewerKey, String showId) {
    return Math.max(viewerSerial(viewerKey), viewerSerial(viewerKey + "/" + showId));
  }

  /** Serial 0, and published, for a show that has never been unpublished. */
  public Listing listing(String showId) {
    return shows.getOrDefault(showId, new Listing(0, false, ""));
  }

  public long highestShowSerial() {
    return shows.values().stream().mapToLong(Listing::serial).max().orElse(0);
  }

  public KeyUse keyUse(String keyId) {
    return keys.getOrDefault(keyId, new KeyUse("", 0));
  }

  /** This very object, if the other adds nothing. */
  public AccessRules merge(AccessRules other) {
    Map<String, Long> allViewers = merge(viewers, other.viewers, Math::max);
    Map<String, Listing> allShows = merge(shows, other.shows, Listing::merge);
    Map<String, KeyUse> allKeys = merge(keys, other.keys, KeyUse::merge);
    boolean same = allViewers.equals(viewers) && allShows.equals(shows) && allKeys.equals(keys);
    return same ? this : new AccessRules(allViewers, allShows, allKeys);
  }

  /** The entries of {@code other} that a merge would change these rules by. */
  AccessRules newsIn(AccessRules other) {
    return new AccessRules(
        news(viewers, other.viewers, Math::max),
        news(shows, other.shows, Listing::merge),
        news(keys, other.keys, KeyUse::merge));
  }

  int size() {
    return entries() + keys.size();
  }

  int entries() {
    return viewers.size() + shows.size();
  }

  /** Lower at a node that has missed a revocation, even a viewer's second. */
  double viewerSerials() {
    return viewers.values().stream().mapToDouble(Long::doubleValue).sum();
  }

  /** Lower at a node that has missed an unpublishing, or a show's return. */
  double showSerials() {
    return shows.values().stream().mapToDouble(Listing::serial).sum();
  }

  /** Equal for equal rules. */
  String tag() {
    return Digest.of(toString().getBytes(UTF_8)).toString();
  }

  /**
   * The entries of these rules that {@code change} names, and all others of its viewers. A ticket
   * has one serial for both kinds of revocation, so each must go above the other.
   */
  AccessRules partOf(AccessRules change) {
    Map<String, Long> someViewers = new TreeMap<>();
    for (String key : change.viewers.keySet()) {
      String viewer = key.split("/", -1)[0];
      viewers.forEach(
          (other, serial) -> {
            if (other.startsWith(viewer)) {
              someViewers.put(other, serial);
            }
          });
    }
    Map<String, Listing> someShows = new TreeMap<>();
    change.shows.keySet().forEach(id -> someShows.put(id, listing(id)));
    boolean dated = !change.viewers.isEmpty() && keys.containsKey(DATED_SALES);
    return new AccessRules(
        someViewers, someShows, dated ? Map.of(DATED_SALES, keyUse(DATED_SALES)) : Map.of());
  }

  /** For the operator, who has no use for the viewers' digests or the secrets. */
  AccessRules summary() {
    Map<String, KeyUse> uses = new TreeMap<>(keys);
    uses.replaceAll((_, use) -> new KeyUse("", use.lastExpiryS));
    return new AccessRules(Map.of(), shows, uses);
  }

  private static <T> Map<String, T> merge(
      Map<String, T> ours, Map<String, T> theirs, BinaryOperator<T> larger) {
    if (theirs.isEmpty()) {
      return ours;
    }
    Map<String, T> all = new TreeMap<>(ours);
    theirs.forEach((key, value) -> all.merge(key, value, larger));
    return all;
  }

  private static <T> Map<String, T> news(
      Map<String, T> ours, Map<String, T> theirs, BinaryOperator<T> larger) {
    Map<String, T> news = new TreeMap<>();
    theirs.forEach(
        (key, value) -> {
          T held = ours.get(key);
          if (held == null || !held.equals(larger.apply(held, value))) {
            news.put(key, value);
          }
        });
    return news;
  }

  private static <T> Map<String, T> sorted(Map<String, T> map) {
    Json.requirePresent(map);
    map.values().forEach(Json::requirePresent);
    return Collections.unmodifiableSortedMap(new TreeMap<>(map));
  }
}
