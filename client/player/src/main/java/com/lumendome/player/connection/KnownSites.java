package com.lumendome.player.connection;

import static java.util.stream.Collectors.toCollection;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toSet;

import com.lumendome.player.Randomness;
import com.lumendome.player.failover.Failover;
import com.lumendome.protocol.SiteMessage.Neighbor;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** The sites that a player has heard of, in which order to try them, and how soon. */
public final class KnownSites {
  private static final int MAX_SITES = 64;

  /** A site that has failed or refused is a last resort for this long. */
  public static final long POOR_US = 5_000_000;

  /**
   * The most that passes between two tries of one site. By then a dial has made all its attempts,
   * and TCP has twice repeated a lost packet.
   */
  public static final long RETRY_US = 1_200_000;

  /** With so many sites down nearby, a refuge is likelier to answer than the next neighbor. */
  private static final int DOWN_IN_A_DEAD_REGION = 2;

  private static final long LONG_AGO = Long.MIN_VALUE / 2;

  private final Map<String, Entry> sites = new LinkedHashMap<>();

  private final Randomness random;
  private String home;
  private final Predicate<String> inUse;

  /** The site that has played last, and its neighbors. */
  private Set<String> near;

  private Set<String> refuges;

  /** Until one plays again: the site that keeps the player's place for a few seconds. */
  private String keeper = "";

  private final class Entry {
    /** Divided by the room, it orders the sites as draws in proportion to their room would. */
    final double draw = -Math.log(1 - random.nextDouble());

    /** A site that nobody has reported on may have room. */
    int room = 1;

    /** How many tries have come to nothing since the player was last at ease. */
    int vainTries;

    /** Whether dials have kept it busy in vain since then. */
    boolean burdened;

    long dialedAtUs = LONG_AGO;
    long failedAtUs = LONG_AGO;
    long refusedAtUs = LONG_AGO;
    long retryAtUs = LONG_AGO;

    boolean seemsDown() {
      return room == 0 && failedAtUs > refusedAtUs && (burdened || vainTries > 1);
    }

    /** Orders the poor sites. One that has lately failed comes after any that has refused. */
    long turnUs() {
      return Math.max(failedAtUs + POOR_US, refusedAtUs);
    }
  }

  /** Takes home and the sites near it, the refuges, and whether a site has a connection. */
  public KnownSites(
      List<String> addresses, List<String> refuges, Predicate<String> inUse, Randomness random) {
    this.random = random;
    this.inUse = inUse;
    beginAt(addresses, refuges);
  }

  /** The sites that it knew before stay as a last resort. */
  public void beginAt(List<String> addresses, List<String> refuges) {
    home = addresses.get(0);
    near = new HashSet<>(addresses);
    this.refuges = new HashSet<>(refuges);
    addresses.forEach(this::entry);
    refuges.forEach(this::entry);
  }

  public String home() {
    return home;
  }

  public boolean isRefuge(String address) {
    return refuges.contains(address);
  }

  public List<String> addresses() {
    return new ArrayList<>(sites.keySet());
  }

  public int size() {
    return sites.size();
  }

  /** A site that has kept failing, and is now said to have room again, starts afresh. */
  public void learn(List<Neighbor> neighbors) {
    for (Neighbor neighbor : neighbors) {
      if (knows(neighbor.address())) {
        if (neighbor.room() > 0 && entry(neighbor.address()).seemsDown()) {
          called(neighbor.address());
        }
        entry(neighbor.address()).room = neighbor.room();
      }
    }
  }

  /** Goes by this site's lists from now on, once it has sent them. */
  public void centerOn(SiteConnection site) {
    keeper = "";
    if (!site.neighbors.isEmpty() || !site.refuges.isEmpty()) {
      near = site.neighbors.stream().map(Neighbor::address).collect(toCollection(HashSet::new));
      near.add(site.address);
      refuges = site.refuges.stream().map(Neighbor::address).collect(toSet());
    }
  }

  /** Adds the site, if need be in place of the oldest that no longer matters. */
  public boolean knows(String address) {
    if (sites.size() >= MAX_SITES && !sites.containsKey(address)) {
      sites.keySet().stream()
          .filter(
              it ->
                  !it.equals(home)
                      && !near.contains(it)
                      && !refuges.contains(it)
                      && !inUse.test(it))
          .findFirst()
          .ifPresent(sites::remove);
    }
    if (sites.size() < MAX_SITES) {
      entry(address);
    }
    return sites.containsKey(address);
  }

  /** The site has a place for the player, whatever it has said and done before. */
  public void called(String address) {
    sites.put(address, new Entry());
  }

  /** The player is hanging up on this site, and will dial it first. */
  public void returnTo(String address) {
    keeper = address;
  }

  public void dialed(String address, long nowUs) {
    entry(address).dialedAtUs = nowUs;
  }

  public long dialedAtUs(String address) {
    return entry(address).dialedAtUs;
  }

  public void failed(String address, long nowUs) {
    entry(address).failedAtUs = nowUs;
  }

  public void refused(String address, long nowUs) {
    entry(address).refusedAtUs = nowUs;
  }

  /** A try that began at this time has come to nothing. The next one waits for a random while. */
  public void holdOff(String address, long triedAtUs) {
    entry(address).retryAtUs = triedAtUs + random.nextLong(RETRY_US / 4, RETRY_US);
    entry(address).vainTries++;
  }

  /**
   * A connection has ended against the player's will. A prompt reset has cost its site nothing, and
   * a site that has closed only once is at least alive.
   */
  public void ended(SiteConnection it, long nowUs) {
    Entry site = entry(it.address);
    boolean prompt = it.state == SiteConnection.State.DIALING && nowUs - it.helloAtUs < RETRY_US;
    site.burdened |= nowUs - it.heardAtUs >= Failover.DEAD_US || (!prompt && site.vainTries > 1);
  }

  public boolean wasTriedInVain(String address) {
    return entry(address).vainTries > 0;
  }

  public boolean isBurdened(String address) {
    return entry(address).burdened;
  }

  public void atEase() {
    for (Entry site : sites.values()) {
      site.vainTries = 0;
      site.burdened = false;
      // One that had no place for a newcomer may have one in a failover, which its room tells.
      site.refusedAtUs = LONG_AGO;
    }
  }

  public boolean isHeldOff(String address, long nowUs) {
    return nowUs < entry(address).retryAtUs;
  }

  public boolean hasFailed(String address, long nowUs) {
    Entry site = sites.get(address);
    return site != null && nowUs - site.failedAtUs < POOR_US;
  }

  public boolean isPoor(String address, long nowUs) {
    Entry site = entry(address);
    return (site.room == 0 && !address.equals(keeper))
        || nowUs - Math.max(site.failedAtUs, site.refusedAtUs) < POOR_US;
  }

  /** For a player that no site is failing. */
  public List<String> ranked(long nowUs) {
    return ranked(address -> false, nowUs);
  }

  /**
   * Home, the sites nearby, the refuges and then the rest. Each group is drawn at random by room,
   * so that a dead site's viewers spread out without talking to each other. Poor sites come last,
   * and take turns.
   *
   * @param unanswered whether the player has turned to a site and heard nothing
   */
  public List<String> ranked(Predicate<String> unanswered, long nowUs) {
    boolean regionIsDown =
        near.stream().filter(unanswered.or(address -> hasFailed(address, nowUs))).count()
            >= DOWN_IN_A_DEAD_REGION;
    return sites.keySet().stream()
        .sorted(
            Comparator.comparing((String site) -> isPoor(site, nowUs))
                .thenComparingLong(site -> isPoor(site, nowUs) ? entry(site).turnUs() : 0)
                .thenComparingInt(site -> group(site, regionIsDown))
                .thenComparingDouble(site -> entry(site).draw / Math.max(1, entry(site).room)))
        .collect(toList());
  }

  private int group(String address, boolean regionIsDown) {
    if (address.equals(keeper)) {
      return -1;
    }
    if (address.equals(home)) {
      return 0;
    }
    if (near.contains(address)) {
      return regionIsDown ? 3 : 1;
    }
    return refuges.contains(address) ? 2 : 4;
  }

  private Entry entry(String address) {
    return sites.computeIfAbsent(address, unused -> new Entry());
  }
}
