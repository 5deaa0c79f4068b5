package com.lumendome.traces.store;

import com.lumendome.traces.DeleteHistory;
import com.lumendome.traces.KnownGroups;
import com.lumendome.traces.disk.Ledger;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** How far a store has caught up since it started, what it may therefore do, and why not more. */
final class Readiness {
  private static final String CATCHING_UP = "it has not yet caught up from both peers";
  private static final String REPLACED = "another process has taken over its id. Stop this one";
  private static final String HOLDS_DELETED =
      "its disk is so full that it cannot erase deleted traces";

  private final StoreConfig config;
  private final Ledger ledger;
  private final Enrolment enrolment;
  private final DeleteExchange exchange;
  private final Replica left;
  private final Replica right;
  private boolean caughtUp;

  /**
   * Whether it has had all of both peers' tombstones, which a full store can without catching up.
   */
  private boolean matchedDeletes;

  Readiness(
      StoreConfig config,
      Ledger ledger,
      Enrolment enrolment,
      DeleteExchange exchange,
      Replica left,
      Replica right) {
    this.config = config;
    this.ledger = ledger;
    this.enrolment = enrolment;
    this.exchange = exchange;
    this.left = left;
    this.right = right;
  }

  /** Call after each sync. */
  void update() {
    caughtUp =
        caughtUp
            || (left.handedOver()
                && right.handedOver()
                && enrolment.holdsId()
                && lostGroup().isEmpty());
    matchedDeletes = matchedDeletes || (left.hadSameDeletes(0) && right.hadSameDeletes(0));
  }

  boolean caughtUp() {
    return caughtUp;
  }

  void seekVoucher() {
    if (!enrolment.isVouchedFor()
        && (left.vouches() || right.vouches() || exchange.heardAnotherGroup())) {
      enrolment.vouchFor();
    }
  }

  /** It then falls silent, since its peers would hear two stores under one id. */
  boolean isReplaced() {
    return caughtUp && !enrolment.holdsId();
  }

  /**
   * Whether it has started where a peer does not expect it, as the former process of a moved store
   * does. It then makes no claim, and is silent until that peer's cluster file changes.
   */
  boolean isMisplaced() {
    return misplacedBy().isPresent();
  }

  private Optional<Replica> misplacedBy() {
    return caughtUp
        ? Optional.empty()
        : Stream.of(left, right).filter(Replica::expectsUsElsewhere).findFirst();
  }

  private Optional<String> lostGroup() {
    return config.lostGroup().filter(_ -> ledger.knownGroups().names().isEmpty());
  }

  boolean remembersDeletes() {
    return enrolment.stands() || (matchedDeletes && enrolment.isOnDisk());
  }

  boolean isCurrent() {
    return caughtUp && !isReplaced() && exchange.unwrittenDeletes() == 0 && clash().isEmpty();
  }

  /** A store that votes goes on without the other. */
  private Optional<String> clash() {
    return enrolment.stands() ? Optional.empty() : exchange.clashingStore();
  }

  @Nullable String obstacle(boolean hasRoom, long nowUs) {
    if (isReplaced()) {
      return REPLACED;
    }
    Optional<Replica> misplacedBy = misplacedBy();
    if (misplacedBy.isPresent()) {
      return "the cluster file of %s gives it another address. Stop it if the store has moved away, or else copy the file there"
          .formatted(misplacedBy.get().name());
    }
    if (!hasRoom) {
      return exchange.unwrittenDeletes() > 0 ? HOLDS_DELETED : "its disk is full";
    }
    if (!caughtUp) {
      return disagreement().or(this::lostGroup).orElseGet(() -> catchingUp(nowUs));
    }
    Optional<String> clash = clash();
    if (clash.isPresent()) {
      return DeleteHistory.advice("its disk and that of " + clash.get());
    }
    if (!enrolment.isVouchedFor()) {
      return "its whole group was stopped, so it needs the deletes of another group. Two stores of one must be up, with a cluster file that lists "
          + enrolment.group();
    }
    if (!enrolment.done()) {
      return exchange
          .unjoinedGroup()
          .map(
              group ->
                  "it has not yet copied the deletes of %s. Two of those must be up, with a cluster file that lists %s"
                      .formatted(KnownGroups.name(group), enrolment.group()))
          .orElse(CATCHING_UP);
    }
    if (!enrolment.stands()) {
      return "its group " + enrolment.group() + " was replaced or forgotten";
    }
    if (left.takesCopies(nowUs) || right.takesCopies(nowUs)) {
      return null;
    }
    return left.linked(nowUs) || right.linked(nowUs)
        ? "neither peer can take a copy, so it can save nothing"
        : "neither peer answers, so it can save nothing";
  }

  private Optional<String> disagreement() {
    return Stream.of(left, right)
        .filter(peer -> !peer.agrees())
        .findFirst()
        .map(
            peer ->
                peer.isForeign()
                    ? "its disk and that of %s are from before and after the group was rebuilt. Start the store that has the older one with an empty folder"
                        .formatted(peer.name())
                    : peer.name() + TraceStore.OTHER_GROUP + enrolment.group());
  }

  private String catchingUp(long nowUs) {
    List<String> silent = silentPeers(nowUs);
    return silent.isEmpty() || enrolment.stands()
        ? CATCHING_UP
        : "%s. It cannot prove that its disk is current, so it saves nothing until it hears from %s"
            .formatted(CATCHING_UP, String.join(" and ", silent));
  }

  List<String> silentPeers(long nowUs) {
    return Stream.of(left, right).filter(peer -> !peer.linked(nowUs)).map(Replica::name).toList();
  }

  /** A store that is cut off from both peers could keep a deleted trace in its maps for ever. */
  boolean knowsRecentDeletes(long nowUs) {
    return isCurrent()
        && Stream.of(left, right).anyMatch(peer -> peer.linked(nowUs) && peer.sharedItsDeletes());
  }
}
