package com.lumendome.node.tickets;

import static com.lumendome.node.tickets.AccessContacts.CUT_OFF_MS;
import static com.lumendome.node.tickets.AccessGossip.nowMs;

import com.lumendome.node.MachineLoop;
import com.lumendome.node.Node;
import com.lumendome.node.config.Role;
import com.lumendome.node.tickets.OriginClocks.Reading;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The times by which a node dates and judges tickets: the origins' clocks, as heard or recalled,
 * and how long their processes and its own have run. Any thread may use it.
 */
final class TicketClocks {
  private record HeardRun(String run, long atMs) {}

  private final Node node;
  private final SharedAccess access;
  private final OriginClocks clocks = new OriginClocks();
  private final RecalledClocks recalled = new RecalledClocks(MachineLoop.thisBoot());

  /** Names this process. It is short, since tickets carry it. */
  private final String run = HexFormat.of().toHexDigits(new SecureRandom().nextLong());

  /** By origin, the latest run of each for which this node may bear no witness. */
  private final Map<String, HeardRun> unwitnessed = new ConcurrentHashMap<>();

  private final long startedMs = nowMs();

  TicketClocks(Node node, SharedAccess access) {
    this.node = node;
    this.access = access;
  }

  void restore(SavedAccess saved) {
    recalled.restore(
        Objects.requireNonNullElse(saved.clockOffsetsMs(), Map.of()),
        Objects.requireNonNullElse(saved.clocksPassedMs(), Map.of()),
        nowMs());
    Optional.ofNullable(saved.clockFloors()).ifPresent(recalled::carryOver);
  }

  RecalledClocks recalled() {
    return recalled;
  }

  String run() {
    return run;
  }

  long wallMs() {
    return node.tickets().now().toEpochMilli();
  }

  long uptimeMs() {
    return nowMs() - startedMs;
  }

  Optional<Instant> timeAt(String origin) {
    hearOwnClock();
    return node.membership().hasRole(origin, Role.ORIGIN)
        ? clocks.of(origin, nowMs())
        : slowestOriginTime();
  }

  Optional<Instant> slowestOriginTime() {
    return clocks.slowest(nowMs());
  }

  /** See {@link RecalledClocks#bounds}. */
  List<Instant> recalledTimeAt(String origin) {
    return recalled.bounds(
        origin, AccessPartners.spares(node.cluster()).size(), node.tickets().now(), nowMs());
  }

  boolean livesUnwitnessed(String originsRun) {
    return unwitnessed.values().stream()
        .anyMatch(heard -> heard.run().equals(originsRun) && nowMs() - heard.atMs() <= CUT_OFF_MS);
  }

  Map<String, Reading> readings() {
    hearOwnClock();
    return clocks.readings(nowMs());
  }

  Map<String, Long> recalledMs() {
    return recalled.timesMs(node.tickets().now(), nowMs());
  }

  /** Takes a prompt answer. */
  void hear(String partner, AccessState state, long askedMs, long arrivedMs) {
    state.clocks().forEach((origin, at) -> clocks.hear(origin, at, askedMs, arrivedMs));
    clocks.keepOnly(origin -> node.membership().hasRole(origin, Role.ORIGIN));
    SaleDates.Uptime uptime = state.uptime();
    if (uptime != null) {
      Instant arrived = node.tickets().now().minusMillis(nowMs() - arrivedMs);
      node.membership()
          .find(partner)
          .flatMap(origin -> SaleDates.witness(node.cluster(), node.membership().self(), origin))
          .ifPresentOrElse(
              name -> access.merge(SaleDates.heard(access.rules(), name, uptime, arrived)),
              () -> unwitnessed.put(partner, new HeardRun(uptime.run(), arrivedMs)));
    }
    if (node.membership().hasRole(partner, Role.REGISTRAR)) {
      recalled.hear(partner, Objects.requireNonNullElse(state.recalledMs(), Map.of()), arrivedMs);
    }
  }

  /** Keeps what has been heard for the next start. */
  void note() {
    hearOwnClock();
    Instant wallClock = node.tickets().now();
    long nowMs = nowMs();
    clocks
        .readings(nowMs)
        .forEach((origin, at) -> recalled.note(origin, at.nowMs(), wallClock, nowMs));
  }

  private void hearOwnClock() {
    if (node.membership().isOrigin()) {
      long nowMs = nowMs();
      clocks.hear(node.id(), new Reading(wallMs(), 0), nowMs, nowMs);
    }
  }
}
