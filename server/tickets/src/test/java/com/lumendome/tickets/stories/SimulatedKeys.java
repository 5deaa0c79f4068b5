package com.lumendome.tickets.stories;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.control.Outcome;
import com.lumendome.control.replica.LogReplica;
import com.lumendome.control.replica.LogWorld;
import com.lumendome.state.access.AccessChange;
import com.lumendome.state.access.AccessState;
import com.lumendome.state.access.KeyUse;
import com.lumendome.tickets.AccessClient;
import com.lumendome.tickets.AccessUpkeep;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/**
 * The ticket keys of a {@link LogWorld}. Each signs one advance ticket and is then replaced, so
 * none but the last may ever be retired.
 */
final class SimulatedKeys {
  private static final Duration ADVANCE = Duration.ofDays(300);

  private final LogWorld world;
  private final List<String> ids = new ArrayList<>(List.of(idOf(1)));

  /** From now on, nodes that start do their duties at the pace of the real upkeep. */
  SimulatedKeys(LogWorld world) {
    this.world = world;
    world.onStart = this::startUpkeep;
    LogWorld.ALL.forEach(this::startUpkeep);
  }

  void sellAndRotate() {
    AccessChange sale =
        new AccessChange.Sales(Map.of(ids.getLast(), new KeyUse("", ADVANCE.toSeconds())), 0);
    if (world.finish(sale.proposeTo(world.log("o1"))) instanceof Outcome.Committed) {
      ids.add(idOf(ids.size() + 1));
    }
  }

  /** Asks as {@code keys retire-tickets} does, which needs the log and an informed origin. */
  void checkNoneCanBeRetired() {
    LogReplica origin = world.log("o1");
    if (world.finish(origin.read().handle((_, failure) -> failure == null))
        && AccessUpkeep.keysAreKept(origin, "o1")) {
      AccessClient.Survey survey =
          new AccessClient.Survey(
              origin.part(AccessState.KIND).lastExpiriesS(),
              origin.part(AccessState.KIND).keys().unknownSales(),
              Optional.of(Instant.EPOCH),
              Map.of("o1", ids.getLast()),
              Map.of());
      assertThat(ids)
          .as("no key of an unexpired ticket is retired")
          .allMatch(survey::mayHaveTickets);
    }
  }

  private void startUpkeep(String node) {
    LogReplica log = world.log(node);
    if (node.equals("o1")) {
      keepUp(node, log, _ -> AccessUpkeep.keepKeys(log, node, ids, ids.getLast(), Instant.EPOCH));
    }
  }

  private void keepUp(String node, LogReplica log, Function<AccessState, List<AccessChange>> duty) {
    if (world.isUp(node) && world.log(node).equals(log)) {
      if (log.caughtUp()) {
        duty.apply(log.part(AccessState.KIND)).forEach(change -> change.proposeTo(log));
      }
      world.later(log.caughtUp() ? 1_000 : 50, () -> keepUp(node, log, duty));
    }
  }

  private static String idOf(int number) {
    return number + "-0000000a";
  }
}
