package com.lumendome.control.replica;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.lumendome.control.DenialHolder;
import com.lumendome.control.Format;
import com.lumendome.control.FormatGate;
import com.lumendome.control.LogUnavailableException;
import com.lumendome.control.LostChanges;
import com.lumendome.control.Outcome;
import com.lumendome.control.PartKind;
import com.lumendome.control.history.ControlState;
import com.lumendome.control.history.Generation;
import com.lumendome.control.history.LogHistory;
import com.lumendome.control.history.LogSnapshot;
import com.lumendome.control.wire.LogCaller;
import com.lumendome.control.wire.LogFeed;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Puts the denials of a copy that has parted from the log in force, before it is given up. */
record HandBack(String self, List<PartKind<?>> kinds, LogCaller caller, LogFeed feed) {
  private static final Logger LOG = LoggerFactory.getLogger(HandBack.class);

  /** A change to propose. */
  record Owed(PartKind<?> part, byte[] change) {}

  /** The copy cannot be handed back to the log as it is now, and asking again will not help. */
  static final class NotWelcome extends RuntimeException {
    NotWelcome(String why) {
      super(why, null, false, false);
    }
  }

  static List<Owed> owed(List<PartKind<?>> kinds, ControlState parted, ControlState log) {
    long shared = log.ancestry().sharedWith(parted.ancestry());
    List<Owed> owed = new ArrayList<>();
    for (PartKind<?> kind : kinds) {
      if (parted.part(kind) instanceof DenialHolder holder) {
        for (DenialHolder.Lost lost : holder.missingFrom(log, shared)) {
          owed.add(
              switch (lost) {
                case DenialHolder.Repeat(byte[] change) -> new Owed(kind, change);
                case DenialHolder.Ask(String text) ->
                    new Owed(LostChanges.KIND, LostChanges.noting(text));
              });
        }
      }
    }
    return owed;
  }

  /** Gives the log's committed history, with those denials in it. */
  CompletableFuture<LogHistory> of(ControlState parted) {
    return update(new LogHistory(LogSnapshot.NONE))
        .thenCompose(
            history -> {
              ControlState log = ControlState.after(kinds, history);
              // Only this is kept of it, since a node has room for two large states and no third.
              Generation generation = log.generation();
              return log.ancestry().mayReplace(parted.lastEntry())
                  ? completedFuture(history)
                  : propose(parted, log)
                      .thenCompose(_ -> update(history))
                      .thenApply(later -> ifOfSameGeneration(later, generation));
            });
  }

  private CompletableFuture<?> propose(ControlState parted, ControlState log) {
    if (log.at().isForeignTo(parted.at()) || !log.ancestry().awaits(self, parted.ancestry())) {
      throw new NotWelcome(LogReplica.PARTED);
    }
    List<Owed> owed = owed(kinds, parted, log);
    if (!owed.isEmpty() && !log.has(Format.OF_0_7)) {
      throw new NotWelcome(
          String.valueOf(FormatGate.closedTo("the changes that only it has").getMessage()));
    }
    LOG.info("its copy has parted from the control log; it hands {} changes back", owed.size());
    CompletableFuture<?> done = completedFuture(true);
    for (Owed each : owed) {
      done =
          done.thenCompose(_ -> caller.propose(caller.read(), each.part, each.change))
              .thenApply(Outcome::orThrow);
    }
    return done;
  }

  private CompletableFuture<LogHistory> update(LogHistory history) {
    return caller.read().thenCompose(at -> feed.copy(caller.lastHelpful(), history, at, false));
  }

  /** Another generation may have begun from a restored disk, without what was just proposed. */
  private LogHistory ifOfSameGeneration(LogHistory later, Generation generation) {
    if (!new ControlState(kinds, later.snapshot()).generation().isSameAs(generation)) {
      throw new LogUnavailableException("the log was rebuilt meanwhile");
    }
    return later;
  }
}
