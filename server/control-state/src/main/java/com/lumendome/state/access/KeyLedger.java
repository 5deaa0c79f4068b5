package com.lumendome.state.access;

import com.lumendome.keys.TicketKeys;
import com.lumendome.keys.Tickets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The {@link AccessState}'s record of which ticket keys are retired, and which must not be yet. A
 * generation of the log may begin from a restored disk, without the record of the last sales, whose
 * tickets may open a year later. Any thread may read it.
 */
public final class KeyLedger {
  /**
   * Tickets that expire by this time may have been sold with the key {@code from}, or a later one.
   *
   * @param newest the last that an origin held. A restore may have taken later ones from it
   */
  public record UnknownSales(int from, int newest, long untilS) {
    public boolean concerns(String keyId, Instant madeAt) {
      int key = TicketKeys.number(keyId);
      Instant restored = Instant.ofEpochSecond(untilS).minus(TicketHorizon.LONGEST_TO_EXPIRY);
      return key >= from && (key <= newest || !madeAt.isAfter(restored));
    }
  }

  /** The last generation that an origin has accounted for, and the key that it then signed with. */
  record Start(long generation, int key) {}

  /** As a snapshot holds it. */
  record Saved(
      Map<String, Boolean> retired,
      List<UnknownSales> sales,
      Map<String, Start> starts,
      @Nullable List<String> olderInForce) {}

  private static final Start NO_START = new Start(0, 0);

  /** By key id, whether its viewings have ended too, as those of a leaked key do. */
  private final Map<String, Boolean> retired = new TreeMap<>();

  private final Map<Integer, UnknownSales> salesByFirstKey = new TreeMap<>();
  private final Map<String, Start> starts = new TreeMap<>();

  /**
   * Of the keys that older releases made, the only ones that work. Those releases kept no sure
   * record of what they had retired, so the upgrade lists what is left. Null until then.
   */
  private @Nullable Set<String> olderInForce;

  /** Whether a node that holds these key files must not go by this key of theirs. */
  public synchronized boolean rulesOut(String keyId, Tickets held) {
    return isDropped(keyId)
        || (olderInForce != null
            && held.keysFromOlderReleases().contains(keyId)
            && !olderInForce.contains(keyId));
  }

  /** Whether an upgrade has listed the keys of older releases that stay in force. */
  public synchronized boolean listsOlderKeys() {
    return olderInForce != null;
  }

  /** The list only ever shrinks, so one from restored files brings no key back. */
  synchronized void keepOnlyOlder(Collection<String> ids) {
    if (olderInForce == null) {
      olderInForce = new TreeSet<>(ids);
    }
    olderInForce.retainAll(ids);
  }

  /** The changes that the other ledger needs to deny all that this one does. */
  List<AccessChange> missingFrom(KeyLedger other) {
    Saved own = saved();
    List<AccessChange> changes = new ArrayList<>();
    own.retired.forEach(
        (id, dropped) -> {
          if (!(dropped ? other.isDropped(id) : other.isRetired(id))) {
            changes.add(new AccessChange.KeysRetired(List.of(id), dropped));
          }
        });
    List<String> others = other.saved().olderInForce;
    if (own.olderInForce != null && (others == null || !own.olderInForce.containsAll(others))) {
      changes.add(new AccessChange.OlderKeysInForce(Set.copyOf(own.olderInForce)));
    }
    return changes;
  }

  /** Whether the key may no longer sign. */
  public synchronized boolean isRetired(String keyId) {
    return retired.containsKey(keyId);
  }

  /** Whether its tickets, passes and viewings have ended too. */
  public synchronized boolean isDropped(String keyId) {
    return retired.getOrDefault(keyId, false);
  }

  public synchronized void retire(String keyId, boolean dropped) {
    retired.merge(keyId, dropped, Boolean::logicalOr);
  }

  /** Until it has, the record does not tell how long the tickets of this origin's keys last. */
  public synchronized boolean hasAccountedFor(String origin, long generation) {
    return starts.getOrDefault(origin, NO_START).generation >= generation;
  }

  public synchronized List<UnknownSales> unknownSales() {
    return List.copyOf(salesByFirstKey.values());
  }

  /**
   * A key that was already replaced at the origin's last start has signed nothing since. If it were
   * kept again, a cluster that reboots each year would never retire it.
   */
  public synchronized void account(AccessChange.SalesMayBeLost word) {
    int from = Math.min(starts.getOrDefault(word.origin(), NO_START).key, word.signingKey());
    long untilS = word.nowS() + TicketHorizon.LONGEST_TO_EXPIRY.toSeconds();
    keep(new UnknownSales(from, word.newestKey(), untilS));
    noteStart(word.origin(), word.generation(), word.signingKey());
  }

  public synchronized void keep(UnknownSales sales) {
    salesByFirstKey.merge(
        sales.from,
        sales,
        (a, b) ->
            new UnknownSales(a.from, Math.max(a.newest, b.newest), Math.max(a.untilS, b.untilS)));
  }

  public synchronized void noteStart(String origin, long generation, int key) {
    starts.put(origin, new Start(generation, key));
  }

  synchronized Saved saved() {
    return new Saved(
        new TreeMap<>(retired),
        unknownSales(),
        new TreeMap<>(starts),
        olderInForce == null ? null : List.copyOf(olderInForce));
  }

  synchronized void load(Saved saved) {
    retired.putAll(saved.retired);
    saved.sales.forEach(this::keep);
    starts.putAll(saved.starts);
    Optional.ofNullable(saved.olderInForce).ifPresent(this::keepOnlyOlder);
  }
}
