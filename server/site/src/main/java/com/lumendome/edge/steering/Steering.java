package com.lumendome.edge.steering;

import com.lumendome.config.SteeringMode;
import com.lumendome.edge.steering.SteeringMessage.Acceptance;
import com.lumendome.edge.steering.SteeringMessage.Inquiry;
import com.lumendome.edge.steering.SteeringMessage.Proposal;
import com.lumendome.edge.steering.SteeringMessage.Quote;
import com.lumendome.edge.steering.SteeringStatus.Dealings;
import com.lumendome.machine.PeerMachine;
import com.lumendome.machine.Peers;
import com.lumendome.media.Digest;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * One site's part in steering, on the site's thread. It holds no promise: whatever it gets wrong
 * costs quality, since a viewer leaves only once it is welcomed elsewhere, and seats guard grants.
 *
 * <p>Only a census walks the viewers. A site that neither hosts guests nor has anywhere to send
 * viewers takes none unasked, and any other takes one a second while nothing changes.
 */
public final class Steering implements PeerMachine {
  private static final long CALM_ROUND_US = 1_000_000;
  private static final long LIVELY_ROUND_US = 100_000;

  /** Rounds are lively for this long after a change, so that newcomers move before they play. */
  private static final long LIVELY_US = 2_000_000;

  /** A change of the audience by this share counts as one. */
  private static final double CHANGE = 0.01;

  private final SteeringSite site;
  private final Peers peers;
  private final LastingCapacity capacity = new LastingCapacity();
  private final InboundMoves inbound;
  private final OutboundMoves outbound;
  private SteeringConfig config = SteeringConfig.off();
  private boolean sends;
  private boolean hosting;
  private long tickedUs;
  private long roundUs = Long.MIN_VALUE / 2;
  private long livelyUntilUs = Long.MIN_VALUE;
  private int countedViewers;
  private double level = Double.NaN;

  /** What inquiries are answered from. */
  private @Nullable Census latest;

  /**
   * Starts with steering off.
   *
   * @param incarnation numbers its proposals, so that an answer to an earlier life's is ignored
   */
  public Steering(SteeringSite site, Peers peers, long incarnation) {
    this.site = site;
    this.peers = peers;
    MoveHistories histories = new MoveHistories();
    inbound = new InboundMoves(site, capacity, histories);
    outbound = new OutboundMoves(site, this::send, histories, inbound, incarnation);
  }

  public static boolean isSteering(byte[] message) {
    return message.length > 0 && message[0] == SteeringCodec.TAG;
  }

  public void configure(SteeringConfig how) {
    config = how;
    sends = how.mode() != SteeringMode.OFF && !how.reach().hostsOf(site.id()).isEmpty();
  }

  /** The sites that may host this one's viewers, whether or not it steers. */
  public Set<String> reach() {
    return config.reach().hostsOf(site.id()).keySet();
  }

  /** All the cluster's other sites. */
  public List<String> otherSites() {
    return config.reach().allBut(site.id());
  }

  /** Takes in a viewer that says it was sent here. Returns null if no place was kept for it. */
  public @Nullable Residence arrive(String viewer, long nowUs) {
    Residence residence = inbound.arrive(viewer, nowUs);
    hosting |= residence != null && residence.isGuest();
    return residence;
  }

  @Override
  public void tick(long nowUs) {
    capacity.tick(site, nowUs);
    tickedUs = nowUs;
    if (Math.abs(site.viewerCount() - countedViewers) > CHANGE * countedViewers) {
      countedViewers = site.viewerCount();
      livelyUntilUs = nowUs + LIVELY_US;
    }
    if ((sends || hosting || outbound.isUnderWay()) && nowUs - roundUs >= roundEveryUs(nowUs)) {
      round(nowUs);
    }
  }

  @Override
  public void receive(String from, byte[] bytes, long nowUs) {
    switch (SteeringCodec.decode(bytes)) {
      case Inquiry(SteeringMode mode) ->
          send(from, inbound.quote(from, recentCensus(mode, nowUs), maxGuests(mode), level, nowUs));
      case Proposal proposal -> {
        Census census = census(config.mode(), nowUs);
        int maxGuests = maxGuests(config.mode());
        send(from, inbound.consider(from, proposal, census, maxGuests, config.reach(), nowUs));
        latest = null;
      }
      case Quote quote -> outbound.quoted(from, quote, nowUs);
      case Acceptance acceptance -> outbound.accepted(from, acceptance, config.reach(), nowUs);
      case null -> {}
    }
  }

  /** As of a second ago at most. */
  public double price(long nowUs) {
    return recentCensus(SteeringMode.PRICE, nowUs).price().value();
  }

  /** Likewise. */
  public Set<Digest> watchedShows(long nowUs) {
    return recentCensus(SteeringMode.PRICE, nowUs).shows();
  }

  public SteeringStatus status() {
    // At that time nobody counts as leaving.
    Census all = Census.of(SteeringMode.PRICE, site, rate(), 0, Long.MAX_VALUE);
    List<Dealings> partners = partners(all.guests());
    return new SteeringStatus(
        all.price().value(),
        all.guestCount(),
        partners.stream().mapToLong(Dealings::sent).sum(),
        partners.stream().mapToLong(Dealings::received).sum(),
        partners.stream().mapToLong(Dealings::stayed).sum(),
        partners);
  }

  /** The status's partners, without a walk unless there are guests. */
  public List<Dealings> partners() {
    return partners(
        hosting ? Census.of(SteeringMode.LOAD, site, 1, 0, Long.MAX_VALUE).guests() : Map.of());
  }

  private List<Dealings> partners(Map<String, List<Steerable>> guestsByHome) {
    Set<String> ids = new TreeSet<>(outbound.partners().keySet());
    ids.addAll(inbound.receivedBySender().keySet());
    ids.addAll(guestsByHome.keySet());
    return ids.stream()
        .map(id -> dealings(id, guestsByHome.getOrDefault(id, List.of()).size()))
        .toList();
  }

  private void round(long nowUs) {
    roundUs = nowUs;
    Census census = census(config.mode(), nowUs);
    level = census.sampleLevels(site);
    outbound.review(nowUs);
    double linkPrice = census.price().value() * capacity.share();
    for (Map.Entry<String, List<Steerable>> home : census.guests().entrySet()) {
      inbound
          .resultsOf(home.getKey())
          .review(home.getValue(), census, linkPrice, outbound.quoteOf(home.getKey(), nowUs));
    }
    int excessGuests = census.guestCount() - Math.max(0, maxGuests(config.mode()));
    outbound.round(census, config.reach(), excessGuests);
    hosting = !census.guests().isEmpty() || census.staying().size() < site.viewerCount();
    if (outbound.isUnderWay()) {
      livelyUntilUs = Math.max(livelyUntilUs, nowUs + CALM_ROUND_US / 2);
    }
  }

  private long roundEveryUs(long nowUs) {
    return nowUs < livelyUntilUs ? LIVELY_ROUND_US : CALM_ROUND_US;
  }

  private Census recentCensus(SteeringMode mode, long nowUs) {
    return latest != null && latest.mode() == mode && nowUs - latest.atUs() <= roundEveryUs(nowUs)
        ? latest
        : census(mode, nowUs);
  }

  private Census census(SteeringMode mode, long nowUs) {
    latest = Census.of(mode, site, rate(), inbound.expectedBudgets(nowUs), nowUs);
    return latest;
  }

  private double rate() {
    return site.linkRate() * capacity.share();
  }

  /** Negative for a site that steers in another mode, as while an edit spreads. */
  private int maxGuests(SteeringMode senders) {
    return config.mode() == SteeringMode.OFF || config.mode() != senders
        ? -1
        : Math.min(site.guestLimit(), partOf(config.maxGuests().orElse(Integer.MAX_VALUE)));
  }

  /** This machine's part of a limit of the whole site. The first by id take what is left over. */
  private int partOf(int limit) {
    int machines = site.siblings().size() + 1;
    long before = site.siblings().stream().filter(id -> id.compareTo(site.id()) < 0).count();
    return limit / machines + (before < limit % machines ? 1 : 0);
  }

  private Dealings dealings(String id, int guests) {
    Partner partner = outbound.partners().getOrDefault(id, new Partner(id));
    boolean isHost = config.reach().hostsOf(site.id()).containsKey(id);
    Obstacle obstacle = isHost ? partner.obstacle(site.id(), tickedUs) : Obstacle.NONE;
    return new Dealings(
        id,
        guests,
        partner.sent,
        inbound.receivedBySender().getOrDefault(id, 0L),
        partner.stayed,
        inbound.resultsByHome().getOrDefault(id, new GuestResults()).worseOff,
        obstacle == Obstacle.NONE ? null : obstacle.word(),
        obstacle == Obstacle.NONE ? null : obstacle.sentence());
  }

  private void send(String to, SteeringMessage message) {
    peers.send(to, SteeringCodec.encode(message));
  }
}
