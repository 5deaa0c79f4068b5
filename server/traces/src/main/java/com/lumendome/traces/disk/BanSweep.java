package com.lumendome.traces.disk;

import com.lumendome.state.erasures.Ban;
import com.lumendome.traces.wire.Entry;
import com.lumendome.traces.wire.Entry.Tombstone;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Walks over a disk's viewers, and deletes by name those who are under a ban without one. As a rule
 * the command brings the name a moment after the log has brought the ban, which ends the walk. It
 * runs to its end on a disk that was away, or has gone back.
 */
public final class BanSweep {
  /** Each costs a few seeks, during which uploads wait. */
  private static final int VIEWERS_A_TICK = 32;

  private final Ledger ledger;
  private final Storage storage;

  /** The nameless bans for which a walk has ended. A chunk under one is not taken afterwards. */
  private long swept;

  /** Those for which the present walk began; null between walks. */
  private @Nullable Set<Ban> sought;

  private byte[] afterKey = Layout.CHUNKS;

  public BanSweep(Ledger ledger, Storage storage) {
    this.ledger = ledger;
    this.storage = storage;
    startOver();
  }

  /** Call before each sync. */
  public void tick() {
    if (isDone()) {
      sought = null;
      return;
    }
    if (sought == null) {
      sought = Set.copyOf(ledger.deletes().namelessBans());
      afterKey = Layout.CHUNKS;
    }
    for (int i = 0; i < VIEWERS_A_TICK; i++) {
      List<Entry> next = ledger.page(afterKey, 1, true);
      if (next.isEmpty()) {
        finish(sought);
        return;
      }
      Entry chunk = next.getFirst();
      Optional<Tombstone> delete = ledger.deletes().namelessBanOf(chunk);
      if (delete.isPresent()) {
        if (storage.makeRoomToErase()) {
          ledger.add(delete.get());
        }
        return; // Erasing is a tick's work by itself.
      }
      afterKey = Layout.afterAll(Layout.chunksOf(chunk.show(), chunk.viewer()));
    }
  }

  /** Until then, the disk may hold chunks of a viewer whose ban has no name. */
  public boolean isDone() {
    long nameless = ledger.deletes().namelessFingerprint();
    return nameless == 0 || nameless == swept;
  }

  /** What was deleted may have come back with a failed write. */
  public void startOver() {
    swept = storage.getLong(Layout.SWEPT_BANS_KEY);
    sought = null;
  }

  /**
   * Bans that came meanwhile need another walk. To begin again for each could starve a long one.
   */
  private void finish(Set<Ban> walkedFor) {
    if (walkedFor.containsAll(ledger.deletes().namelessBans())) {
      swept = ledger.deletes().namelessFingerprint();
      if (storage.hasRoom()) {
        ledger.writeLong(Layout.SWEPT_BANS_KEY, swept);
      }
    }
    sought = null;
  }
}
