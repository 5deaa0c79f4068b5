package com.lumendome.check;

import static com.lumendome.check.Promise.LINK_CAPACITY;
import static com.lumendome.check.Promise.ONE_SITE;
import static com.lumendome.check.record.Spans.FOREVER;

import com.lumendome.check.record.ClockTie;
import com.lumendome.check.record.Cursor;
import com.lumendome.check.record.Grant;
import com.lumendome.check.record.Incarnation;
import com.lumendome.check.record.Run;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** One connection of a player: its life, and the grants and sharp bytes that came over it. */
final class Connection {
  final Run.Site site;
  final long dialedUs;
  long welcomedUs = FOREVER;
  long closedUs = FOREVER;

  /** When base-layer bytes are known to have arrived. */
  final NavigableSet<Long> flowsUs = new TreeSet<>();

  /** When each segment's base layer first came whole. */
  final Map<Integer, Long> basesUs = new HashMap<>();

  private final PlayerFacts player;
  private final Holdings holdings;
  private final Findings findings;
  private final Map<Long, Long> bidsSentUs = new HashMap<>();
  private final Map<Long, Lease> leases = new HashMap<>();
  private final ClockTie tie = new ClockTie();
  private @Nullable RecordedGrants log;
  private long beatSiteUs;

  private static final class Lease {
    final Grant grant;
    long receivedBytes;

    Lease(Grant grant) {
      this.grant = grant;
    }
  }

  Connection(
      Run.Site site, long dialedUs, PlayerFacts player, Holdings holdings, Findings findings) {
    this.site = site;
    this.dialedUs = dialedUs;
    this.player = player;
    this.holdings = holdings;
    this.findings = findings;
    bidsSentUs.put(0L, dialedUs);
  }

  void welcome(long nowUs, Cursor in, Evidence evidence) {
    if (log != null || !evidence.run().site(in).equals(site)) {
      throw in.error("a connection has one Welcome, from the site that was dialed");
    }
    log = evidence.log(new Incarnation(site, in.incarnation()), in);
    welcomedUs = nowUs;
  }

  void flow(long nowUs) {
    flowsUs.add(nowUs);
  }

  void base(long nowUs, int segment) {
    flow(nowUs);
    basesUs.putIfAbsent(segment, nowUs);
  }

  /** The log of the incarnation that welcomed it, if one did. */
  Optional<RecordedGrants> log() {
    return Optional.ofNullable(log);
  }

  void close(long nowUs) {
    closedUs = Math.min(closedUs, nowUs);
  }

  void bid(long nowUs, Cursor in) {
    bidsSentUs.putIfAbsent(in.number(), nowUs);
  }

  void beat(long nowUs, Cursor in) {
    beatSiteUs = in.number();
    long echo = in.number();
    Long sentUs = bidsSentUs.get(echo);
    if (sentUs == null) {
      throw in.error("the Beat echoes bid " + echo + ", which has no line");
    }
    if (!tie.beat(sentUs, in.number(), beatSiteUs, nowUs)) {
      findings.broken(
          ONE_SITE,
          "%s's Beat to %s at %d fits no clock that is within 1%% of the player's"
              .formatted(site.name(), player.name(), nowUs));
    }
  }

  void grant(Cursor in) {
    Grant grant = new Grant(in.number(), player.viewer(), in.number(), in.number(), in.count());
    if (log == null || !tie.isTied()) {
      throw in.error("a grant needs a 'welcome' and a 'beat' before it");
    }
    if (grant.untilUs() <= grant.fromUs()) {
      throw in.error("the grant ends before it begins");
    }
    leases.putIfAbsent(grant.number(), new Lease(grant));
    if (holdings.add(log, grant, player.clock(), tie)) {
      log.compare(grant, findings);
    } else {
      findings.broken(LINK_CAPACITY, "%s sent %s twice".formatted(site.name(), grant));
    }
  }

  void piece(Cursor in) {
    long number = in.number();
    int bytes = in.count();
    Lease lease = leases.get(number);
    if (lease == null) {
      wrongBytes(number, "which it did not hold");
      return;
    }
    lease.receivedBytes += bytes;
    if (lease.receivedBytes > lease.grant.bytes()) {
      wrongBytes(number, lease.receivedBytes + " in all where it allows " + lease.grant.bytes());
    } else if (beatSiteUs < lease.grant.fromUs() || beatSiteUs > lease.grant.untilUs()) {
      wrongBytes(number, "sent at " + beatSiteUs + ", when it was not live");
    } else {
      findings.kept(LINK_CAPACITY);
    }
  }

  private void wrongBytes(long number, String cause) {
    findings.broken(
        LINK_CAPACITY,
        "%s got bytes from %s under grant %d, %s"
            .formatted(player.name(), site.name(), number, cause));
  }
}
