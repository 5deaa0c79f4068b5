package com.lumendome.state;

import com.lumendome.control.ChangeId;
import com.lumendome.control.ControlLog;
import com.lumendome.control.ControlPart;
import com.lumendome.control.Format;
import com.lumendome.control.LogUnavailableException;
import com.lumendome.control.Outcome;
import com.lumendome.control.PartKind;
import com.lumendome.control.PartSet;
import com.lumendome.control.history.Ancestry;
import com.lumendome.media.BadInputException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;

/** A control log of one copy, which commits at once: for tests and simulations of its users. */
public final class MemoryLog implements ControlLog {
  private static final String OUT_OF_REACH = "the control log is out of reach";

  private final PartSet parts = new PartSet(ControlParts.all(), this);
  private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
  private final Map<Long, Outcome> answered = new HashMap<>();
  private final Ancestry ancestry = new Ancestry();
  private final String clusterId;
  private volatile long index = 1;
  private volatile boolean reachable = true;
  private volatile boolean caughtUp = true;

  public MemoryLog() {
    this("0123456789abcdef");
  }

  public MemoryLog(String clusterId) {
    this.clusterId = clusterId;
  }

  /** Makes this empty log one that began in this format. {@code FormatGate.pass} converts it. */
  public MemoryLog beginIn(Format format) {
    parts.beginIn(format);
    return this;
  }

  /** Tells the parts of a rebuild, which counts as one change. */
  public synchronized void rebuild(long epoch) {
    parts.all().forEach(part -> part.rebuilt(epoch));
    index = index + 1;
  }

  /** While it is not, proposals and reads fail. */
  public void setReachable(boolean reachable) {
    this.reachable = reachable;
  }

  public void setCaughtUp(boolean caughtUp) {
    this.caughtUp = caughtUp;
    listeners.forEach(Runnable::run);
  }

  @Override
  public synchronized CompletableFuture<Outcome> propose(PartKind<?> kind, byte[] change) {
    if (!reachable) {
      return CompletableFuture.completedFuture(new Outcome.NotCommitted(OUT_OF_REACH));
    }
    try {
      byte[] result = parts.apply(index + 1, kind.name(), change);
      index = index + 1;
      Outcome outcome = new Outcome.Committed(index, result);
      listeners.forEach(Runnable::run);
      return CompletableFuture.completedFuture(outcome);
    } catch (BadInputException e) {
      return CompletableFuture.completedFuture(new Outcome.Refused(String.valueOf(e.getMessage())));
    }
  }

  @Override
  public synchronized CompletableFuture<Outcome> propose(
      ChangeId id, PartKind<?> kind, byte[] change) {
    return reachable
        ? CompletableFuture.completedFuture(
            answered.computeIfAbsent(id.id(), _ -> propose(kind, change).join()))
        : propose(kind, change);
  }

  @Override
  public <P extends ControlPart> P part(PartKind<P> kind) {
    return parts.part(kind);
  }

  @Override
  public long index() {
    return index;
  }

  @Override
  public Ancestry ancestry() {
    return ancestry;
  }

  @Override
  public String clusterId() {
    return clusterId;
  }

  @Override
  public boolean caughtUp() {
    return caughtUp;
  }

  @Override
  public CompletableFuture<Long> read() {
    return await(reachable ? index : Long.MAX_VALUE);
  }

  @Override
  public CompletableFuture<Long> await(long wanted) {
    return wanted <= index
        ? CompletableFuture.completedFuture(index)
        : CompletableFuture.failedFuture(new LogUnavailableException(OUT_OF_REACH));
  }

  @Override
  public void onChange(Runnable listener) {
    listeners.add(listener);
  }
}
