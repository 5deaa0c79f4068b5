package com.lumendome.edge.viewings;

import static java.util.Comparator.comparing;

import com.lumendome.media.BadInputException;
import com.lumendome.node.Causes;
import com.lumendome.node.http.Json;
import com.lumendome.node.http.OperatorClient;
import com.lumendome.traces.BanReceipts;
import com.lumendome.traces.DeletedViewers;
import com.lumendome.traces.server.DeletesFeed;
import com.lumendome.traces.wire.ClockReading;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * Learns from the trace stores which viewers have been deleted, and what time it is. The stores
 * keep a delete for ever, so a site that was down misses none. Any thread may call it.
 */
final class DeleteWatch {
  /** A delete is on two stores of three, so one of any two has it. */
  private static final int ENOUGH = 2;

  /** Makes a GET request of a store. */
  interface Stores {
    CompletableFuture<byte[]> get(String store, String target);
  }

  /** Is shown a store's whole list, and returns false if it must see that again. */
  interface Audit {
    boolean passes(String store, String tag, Set<String> keys);
  }

  private final Supplier<List<List<String>>> groups;
  private final Stores stores;
  private final Audit audit;
  private final AgreedClock clock;
  private final Map<String, String> tagsByStore = new ConcurrentHashMap<>();
  private DeletedViewers known = DeletedViewers.NONE;

  DeleteWatch(Supplier<List<List<String>>> groups, Stores stores, Audit audit, AgreedClock clock) {
    this.groups = groups;
    this.stores = stores;
    this.audit = audit;
    this.clock = clock;
  }

  synchronized DeletedViewers known() {
    return known;
  }

  /**
   * Asks one store after another, so that a list that has changed comes once. It takes 130 bytes
   * for each delete ever made.
   *
   * @return nothing if every delete that had succeeded before the call is now known, or else why
   */
  Optional<String> refresh() {
    List<String> failures = new ArrayList<>();
    List<Long> offsetsMs = new ArrayList<>();
    Map<Long, Long> uptimesMs = new HashMap<>();
    List<List<String>> all = groups.get();
    for (List<String> group : all) {
      // Those that answered last time go first.
      Set<String> answered = Set.copyOf(tagsByStore.keySet());
      List<String> silent = new ArrayList<>();
      int heard = 0;
      for (String store : group.stream().sorted(comparing(it -> !answered.contains(it))).toList()) {
        try {
          if (heard < ENOUGH) {
            hear(store, offsetsMs, uptimesMs);
            heard++;
          }
        } catch (CompletionException | CancellationException | BadInputException e) {
          tagsByStore.remove(store);
          silent.add(store + ": " + Causes.describe(e));
        }
      }
      if (heard < ENOUGH) {
        failures.addAll(silent);
      }
    }
    if (offsetsMs.size() >= ENOUGH || all.isEmpty()) {
      clock.agreeWith(offsetsMs, uptimesMs);
    }
    return failures.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "two trace stores of each group must tell it which viewers have been deleted ("
                + String.join("; ", failures)
                + ")");
  }

  /** A store's list only grows, so the pages hold at least what the first one's tag stands for. */
  private void hear(String store, List<Long> offsetsMs, Map<Long, Long> uptimesMs) {
    Set<String> tags = Set.copyOf(tagsByStore.values());
    DeletesFeed.News first = page(store, String.join(",", tags), "");
    offsetsMs.add(clock.offsetOf(first.nowMs()));
    ClockReading clocks = first.clocks();
    if (clocks != null) {
      uptimesMs.put(clocks.boot(), clock.offsetOf(clocks.uptimeMs()));
    }
    Set<String> keys = new HashSet<>(first.viewers().keys());
    for (String after = first.next(); after != null; ) {
      DeletesFeed.News more = page(store, "", after);
      keys.addAll(more.viewers().keys());
      after = more.next();
    }
    if (!known().keys().containsAll(keys)) {
      // A store that is put back to an earlier list must not pass by that list's tag.
      tagsByStore.replaceAll((_, tag) -> BanReceipts.haveOneIssuer(tag, first.tag()) ? "" : tag);
    }
    learn(new DeletedViewers(keys));
    if (tags.contains(first.tag()) || audit.passes(store, first.tag(), keys)) {
      tagsByStore.put(store, first.tag());
    }
  }

  private DeletesFeed.News page(String store, String unless, String after) {
    String target =
        DeletesFeed.PATH + "?unless=" + unless + "&after=" + OperatorClient.escape(after);
    return Json.read(stores.get(store, target).join(), DeletesFeed.News.class);
  }

  private synchronized void learn(DeletedViewers more) {
    known = known.and(more);
  }
}
