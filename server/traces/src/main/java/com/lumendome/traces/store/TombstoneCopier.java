package com.lumendome.traces.store;

import com.lumendome.machine.Peers;
import com.lumendome.traces.disk.Ledger;
import com.lumendome.traces.wire.Entry;
import com.lumendome.traces.wire.TraceCodec;
import com.lumendome.traces.wire.TraceMessage.TombstoneQuery;
import com.lumendome.traces.wire.TraceMessage.TombstoneReply;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Copies other stores' lists of tombstones, so that a deleted viewer stays deleted in whichever
 * group takes it over. Deletes go to every group, so the lists seldom differ.
 *
 * <p>A list is sorted and only grows. Paging through it may therefore repeat a tombstone, but never
 * misses one that was there at the start.
 */
final class TombstoneCopier {
  /** Under 300 kB with the longest names. */
  static final int PAGE = 512;

  private static final long CHECK_US = 1_000_000;
  private static final long QUICK_CHECK_US = 200_000;

  /** After this, the source may have restarted with another list, and the copy begins again. */
  private static final long SILENT_US = 1_000_000;

  /** Takes one copy of a store's list. */
  interface Sink {
    void add(Entry tombstone);

    /** Call at the end of the list. False if it is refused. */
    default boolean accept() {
      return true;
    }
  }

  private static final class Source {
    boolean refused;
    boolean copiedOnce;
    long copiedFingerprint;
    @Nullable Sink copying;
    long copyingFingerprint;
    int copied;
    long askedUs;
  }

  private final Ledger ledger;
  private final Peers peers;
  private final Function<String, Sink> sinks;
  private final Map<String, Source> sources = new HashMap<>();
  private String joining = "";
  private long checkDueUs = Long.MIN_VALUE;
  private long chaseDueUs = Long.MIN_VALUE;
  private int turn;

  TombstoneCopier(Ledger ledger, Peers peers, Function<String, Sink> sinks) {
    this.sinks = sinks;
    this.ledger = ledger;
    this.peers = peers;
  }

  /** Checks one of these stores a second. */
  void follow(List<String> stores, long nowUs) {
    joining = "";
    if (nowUs >= checkDueUs && !stores.isEmpty()) {
      checkDueUs = nowUs + CHECK_US;
      turn = (turn + 1) % stores.size();
      check(stores.get(turn), nowUs);
    }
  }

  /** Checks all of these often: a delete may be waiting for it. */
  void chase(List<String> stores, long nowUs) {
    if (nowUs >= chaseDueUs && !stores.isEmpty()) {
      chaseDueUs = nowUs + QUICK_CHECK_US;
      stores.forEach(store -> check(store, nowUs));
    }
  }

  /** Asks them all, and has each note the group before it answers. */
  void join(String group, List<String> stores, long nowUs) {
    joining = group;
    if (nowUs >= checkDueUs) {
      checkDueUs = nowUs + QUICK_CHECK_US;
      stores.stream().filter(store -> !copiedFrom(store)).forEach(store -> check(store, nowUs));
    }
  }

  /** Whether every tombstone is here that the store had at some time since this one started. */
  boolean copiedFrom(String store) {
    Source source = sources.get(store);
    return source != null && source.copiedOnce;
  }

  /** A store whose last list was refused. */
  Optional<String> refused() {
    return sources.entrySet().stream()
        .filter(source -> source.getValue().refused)
        .map(Map.Entry::getKey)
        .sorted()
        .findFirst();
  }

  void receive(String from, TombstoneReply reply, long nowUs) {
    Source source = sources.get(from);
    if (source == null) {
      return;
    }
    if (reply.fingerprint() == ledger.deletes().fingerprint()
        || (source.copiedOnce && reply.fingerprint() == source.copiedFingerprint)) {
      finish(source, reply.fingerprint());
    } else if (source.copying == null) {
      source.copying = sinks.apply(from);
      source.copyingFingerprint = reply.fingerprint();
      source.copied = 0;
      askForPage(from, source, nowUs);
    } else if (reply.skip() == source.copied && !reply.tombstones().isEmpty()) {
      reply.tombstones().forEach(source.copying::add);
      source.copied += reply.tombstones().size();
      askForPage(from, source, nowUs);
    } else if (reply.skip() == source.copied && (source.copied > 0 || reply.fingerprint() == 0)) {
      // An empty page at 0 may answer a mere check, unless the fingerprint is that of no list.
      if (source.copying.accept()) {
        finish(source, source.copyingFingerprint);
      } else {
        source.copying = null;
        source.refused = true;
      }
    }
  }

  /** Has that store's list copied again. */
  void forget(String store) {
    sources.remove(store);
  }

  /** What was copied may have been lost with a failed write. */
  void startOver() {
    sources.clear();
  }

  private void check(String store, long nowUs) {
    Source source = sources.computeIfAbsent(store, _ -> new Source());
    if (source.copying == null || nowUs - source.askedUs >= SILENT_US) {
      source.copying = null;
      peers.send(store, TraceCodec.encode(new TombstoneQuery(0, 0, joining)));
    }
  }

  private void askForPage(String store, Source source, long nowUs) {
    source.askedUs = nowUs;
    peers.send(store, TraceCodec.encode(new TombstoneQuery(source.copied, PAGE, joining)));
  }

  private static void finish(Source source, long fingerprint) {
    source.copying = null;
    source.refused = false;
    source.copiedOnce = true;
    source.copiedFingerprint = fingerprint;
  }
}
