package com.lumendome.tickets;

import com.lumendome.control.ControlLog;
import com.lumendome.control.ControlView;
import com.lumendome.control.Format;
import com.lumendome.control.LogUnavailableException;
import com.lumendome.control.history.LogPosition;
import com.lumendome.keys.TicketKeys;
import com.lumendome.media.BadInputException;
import com.lumendome.node.Node;
import com.lumendome.state.access.AccessChange;
import com.lumendome.state.access.AccessChange.RegistrarMerged;
import com.lumendome.state.access.AccessState;
import com.lumendome.state.access.KeyUse;
import com.lumendome.state.access.TicketHorizon;
import com.lumendome.tickets.upgrade.OldAccessMerge;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Commits what a node owes the {@link AccessState} unasked: first its old file, and then whatever
 * its duties find missing. It keeps looking, so nothing is lost to a log that was out of reach.
 */
public final class AccessUpkeep implements AutoCloseable {
  private static final Duration PERIOD = Duration.ofSeconds(1);
  private static final Duration PERIOD_AT_START = Duration.ofMillis(50);

  /** Stands for tickets of any key, in a record that only keeps revocations. */
  private static final String ANY_KEY = "lost-sales";

  private static final String PART = "the record of tickets and revocations";
  private static final Logger LOG = LoggerFactory.getLogger(AccessUpkeep.class);

  private final Node node;
  private final ControlLog log;
  private final OldAccessMerge oldFile;
  private final List<Function<AccessState, List<AccessChange>>> duties =
      new CopyOnWriteArrayList<>();
  private final Thread thread = Thread.ofPlatform().name("access").daemon().unstarted(this::run);
  private final boolean hadOldFile;
  private volatile boolean mergedOwn;

  AccessUpkeep(Node node, ControlLog log) {
    this.node = node;
    this.log = log;
    oldFile = new OldAccessMerge(node, log);
    hadOldFile = oldFile.isWaiting();
    mergedOwn = !hadOldFile;
    thread.start();
  }

  /** For a member of the log, before its node starts. */
  public static void installAtRegistrar(Node node, ControlLog log) {
    AccessUpkeep upkeep = node.own(new AccessUpkeep(node, log));
    upkeep.add(keepRevocations(log::startedCold));
    upkeep.add(
        state ->
            state.mergedRegistrars().contains(node.id())
                ? List.of()
                : List.of(new RegistrarMerged(node.id())));
  }

  /**
   * For a member. While all members were down, the cluster may have run elsewhere and sold tickets,
   * as in a move that was taken back. So revocations are then kept for the longest advance.
   */
  public static Function<AccessState, List<AccessChange>> keepRevocations(
      BooleanSupplier startedCold) {
    AtomicBoolean kept = new AtomicBoolean();
    return state -> {
      kept.compareAndSet(false, state.horizon().covers(TicketHorizon.MOST_HOURS, 0));
      return kept.get() || !startedCold.getAsBoolean()
          ? List.of()
          : List.of(new AccessChange.Sales(Map.of(ANY_KEY, KeyUse.NONE), TicketHorizon.MOST_HOURS));
    };
  }

  /** For an origin: tells the {@code KeyLedger} which keys could have signed, once a generation. */
  public static List<AccessChange> keepKeys(
      ControlView log, String origin, List<String> keyIds, String signsWith, Instant now) {
    return keysAreKept(log, origin) || !log.has(Format.OF_0_7)
        ? List.of()
        : List.of(
            new AccessChange.SalesMayBeLost(
                origin,
                log.index() / LogPosition.GENERATION,
                TicketKeys.number(signsWith),
                keyIds.stream().mapToInt(TicketKeys::number).max().orElse(0),
                now.getEpochSecond()));
  }

  /** Until then the record does not tell how long the tickets of this origin's keys last. */
  public static boolean keysAreKept(ControlView log, String origin) {
    long generation = log.index() / LogPosition.GENERATION;
    return log.part(AccessState.KIND).keys().hasAccountedFor(origin, generation);
  }

  /** The duty says what the state lacks. It is always called on the same thread. */
  void add(Function<AccessState, List<AccessChange>> duty) {
    duties.add(duty);
  }

  /**
   * Whether this copy holds this node's old file, and those of most of the first registrars. One of
   * them has each revocation that an earlier release called saved.
   */
  boolean upgraded() {
    int group = node.cluster().registrarGroups().getFirst().size();
    return mergedOwn && 2 * log.part(AccessState.KIND).mergedRegistrars().size() > group;
  }

  boolean isUpgrading() {
    return hadOldFile && !upgraded();
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void run() {
    try {
      while (true) {
        boolean caughtUp = log.caughtUp();
        if (caughtUp) {
          catchUpOnDuties();
        }
        Thread.sleep(caughtUp ? PERIOD : PERIOD_AT_START);
      }
    } catch (InterruptedException closed) {
      Thread.currentThread().interrupt();
    }
  }

  private void catchUpOnDuties() {
    try {
      oldFile.attempt();
      mergedOwn = true;
      for (Function<AccessState, List<AccessChange>> duty : duties) {
        for (AccessChange change : duty.apply(log.part(AccessState.KIND))) {
          log.await(change.proposeTo(log).join().orThrow().index()).join();
        }
      }
      node.parts().works(PART);
    } catch (LogUnavailableException | CompletionException e) {
      LOG.debug("the control log is out of reach", e);
    } catch (BadInputException refused) {
      node.parts().fails(PART, "the control log refuses it: " + refused.getMessage());
    }
  }
}
