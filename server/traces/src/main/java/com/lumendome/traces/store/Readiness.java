package com.lumendome.traces.store;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** How far a store has caught up since it started, what it may therefore do, and why not more. */
final class Readiness {
  private static final String CATCHING_UP = "it has not yet caught up from both peers";
  private static final String REPLACED = "another process has taken over its id. Stop this one";
  private static final String STRANGER =
      "its folder is from another cluster, or from before its group was rebuilt, so this cluster's deletes could erase the wrong traces. If instead the upgrade from 0.6.1 has missed its group, run 'lumen upgrade finish --take-over' with its id. Otherwise start it with an empty folder";
  private static final String HOLDS_DELETED =
      "its disk is so full that it cannot erase deleted traces";

  private final Enrolment enrolment;
  private final ErasureFollower erasures;
  private final Replica left;
  private final Replica right;
  private boolean caughtUp;

  Readiness(Enrolment enrolment, ErasureFollower erasures, Replica left, Replica right) {

    this.enrolment = enrolment;
    this.erasures = erasures;
    this.left = left;
    this.right = right;
  }

  /** Call after each sync. */
  void update() {
    caughtUp = caughtUp || (left.handedOver() && right.handedOver() && enrolment.holdsId());
  }

  boolean caughtUp() {
    return caughtUp;
  }

  /** It then falls silent, since its peers would hear two stores under one id. */
  boolean isReplaced() {
    return caughtUp && !enrolment.holdsId();
  }

  /**
   * Whether it has started where a peer does not expect it, as the former process of a moved store
   * does. It then makes no claim, and is silent until that peer's map changes.
   */
  boolean isMisplaced() {
    return misplacedBy().isPresent();
  }

  private Optional<Replica> misplacedBy() {
    return caughtUp
        ? Optional.empty()
        : Stream.of(left, right).filter(Replica::expectsUsElsewhere).findFirst();
  }

  /**
   * Whether its disk is the group's own. A full store may be unable to catch up, and must erase.
   */
  boolean isInService(boolean hasRoom) {
    return enrolment.stands()
        || (!hasRoom
            && enrolment.hasDeletes()
            && enrolment.isOnDisk()
            && left.acceptsUs()
            && right.acceptsUs());
  }

  boolean isCurrent() {
    return caughtUp
        && !isReplaced()
        && !isFromLostHistory()
        && enrolment.hasDeletes()
        && erasures.unwritten() == 0
        && !erasures.hasStrays();
  }

  /**
   * Whether the group has saved on without this disk, whose delete of a show would erase that. It
   * then exchanges nothing with its peers.
   */
  boolean isFromLostHistory() {
    return !(left.admitsOwnDisk() && right.admitsOwnDisk()) && erasures.mayBeAhead();
  }

  @Nullable String obstacle(boolean hasRoom, boolean sealed, long nowUs) {
    if (isReplaced()) {
      return REPLACED;
    }
    Optional<Replica> misplacedBy = misplacedBy();
    if (misplacedBy.isPresent()) {
      return "the map of %s gives it another address. Stop it if the store has moved away, or else apply the map"
          .formatted(misplacedBy.get().name());
    }
    if (isFromLostHistory() && disagreement().isEmpty()) {
      return "another disk has run under its id, and this one holds a delete that the control log does not confirm. If that lasts, give it the other disk or an empty folder";
    }
    if (erasures.isStranger()) {
      return STRANGER;
    }
    if (!hasRoom) {
      return erasures.unwritten() > 0 ? HOLDS_DELETED : "its disk is full";
    }
    if (!caughtUp) {
      return disagreement().orElseGet(() -> catchingUp(nowUs));
    }
    if (!enrolment.hasDeletes()) {
      return "it has yet to learn from the control log what was deleted";
    }
    if (!enrolment.stands()) {
      return erasures.lacksOldDeletes()
          ? "its group is new, and learns the other groups' deletes at 'lumen upgrade finish'"
          : CATCHING_UP;
    }
    if (sealed || left.takesCopies(nowUs) || right.takesCopies(nowUs)) {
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
        && Stream.of(left, right)
            .anyMatch(
                peer ->
                    peer.linked(nowUs)
                        && peer.sharedItsDeletes()
                        && !erasures.isBehind(peer.logMark()));
  }
}
