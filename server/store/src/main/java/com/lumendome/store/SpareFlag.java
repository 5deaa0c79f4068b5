package com.lumendome.store;

import com.lumendome.origin.UnpublishMarks;
import com.lumendome.store.S3Storage.Stored;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A flag that an origin can raise in a full bucket, because to raise it is to delete a file. The
 * origin writes two empty files while there is room, and the flag is up, for every show, while the
 * second stands without the first. Any thread may use it.
 */
final class SpareFlag {
  private static final String IDLE = UnpublishMarks.FOLDER + "/spare-idle-";
  private static final String HELD = UnpublishMarks.FOLDER + "/spare-held";
  private static final String BY = RemovalFlags.BY;

  /** Publishers wait while it is up. */
  private static final Duration RETRY_LOWERING = Duration.ofSeconds(2);

  /** Refused writes are billed too. */
  private static final Duration RETRY_MAKING = Duration.ofMinutes(1);

  private static final Logger LOG = LoggerFactory.getLogger(SpareFlag.class);

  private enum State {
    UNKNOWN,
    MISSING,
    DOWN,
    UP
  }

  private final S3Storage store;
  private final LongSupplier clockNs;

  private State state = State.UNKNOWN;
  private int holders;
  private long writeDueNs;

  /** Until then, a write that got no answer may still arrive and lower it. */
  private long raiseDueNs;

  SpareFlag(S3Storage store, LongSupplier clockNs) {
    this.store = store;
    this.clockNs = clockNs;
    writeDueNs = clockNs.getAsLong();
    raiseDueNs = writeDueNs;
  }

  /** The paths of those that are up, whoever raised them. */
  static List<String> raised(S3Storage store) throws IOException {
    Set<String> files = list(store);
    return files.stream()
        .filter(path -> path.startsWith(HELD) && !files.contains(IDLE + RemovalFlags.owner(path)))
        .toList();
  }

  /** False if the bucket has had no room for it. Otherwise call {@link #release} afterwards. */
  synchronized boolean raise(String origin) throws IOException {
    look(origin);
    if (state == State.MISSING || clockNs.getAsLong() - raiseDueNs < 0) {
      return false;
    }
    state = State.UP;
    try {
      store.erase(new Stored(IDLE + origin, null));
    } catch (IOException e) {
      // If it arrived after the flag had been lowered, nobody would lower it again.
      putOff(S3Storage.wentUnanswered(e) ? RemovalFlags.REQUEST_LIFE : Duration.ZERO);
      throw e;
    }
    // Somebody may have taken the origin for gone, and cleared its flag away.
    if (!list(store).contains(HELD + BY + origin)) {
      state = State.MISSING;
      return false;
    }
    holders++;
    return true;
  }

  /** Has {@link #tidy} lower it once that time has passed. */
  synchronized void release(Duration after) {
    holders--;
    putOff(after);
  }

  /** Makes or lowers it, if that is due and the bucket has room. */
  synchronized void tidy(String origin) throws IOException {
    look(origin);
    if (state == State.DOWN || holders > 0 || clockNs.getAsLong() - writeDueNs < 0) {
      return;
    }
    try {
      store.write(IDLE + origin, new byte[0]);
      if (state == State.MISSING) {
        store.write(HELD + BY + origin, new byte[0]);
      }
      state = State.DOWN;
    } catch (IOException e) {
      LOG.debug("{} takes no spare flag yet", store.name(), e);
      putOff(state == State.UP ? RETRY_LOWERING : RETRY_MAKING);
      if (S3Storage.wentUnanswered(e)) {
        raiseDueNs = clockNs.getAsLong() + RemovalFlags.REQUEST_LIFE.toNanos();
      }
    }
  }

  private void look(String origin) throws IOException {
    if (state != State.UNKNOWN) {
      return;
    }
    Set<String> files = list(store);
    if (!files.contains(HELD + BY + origin)) {
      state = State.MISSING;
    } else if (files.contains(IDLE + origin)) {
      state = State.DOWN;
    } else {
      // Deletes of the origin's last run may still be on their way.
      state = State.UP;
      putOff(RemovalFlags.REQUEST_LIFE);
    }
  }

  private void putOff(Duration time) {
    long dueNs = clockNs.getAsLong() + time.toNanos();
    if (dueNs - writeDueNs > 0) {
      writeDueNs = dueNs;
    }
  }

  private static Set<String> list(S3Storage store) throws IOException {
    return store.files(UnpublishMarks.FOLDER + "/spare-");
  }
}
