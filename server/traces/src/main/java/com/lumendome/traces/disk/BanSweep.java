package com.lumendome.traces.disk;

import com.lumendome.traces.wire.Entry;
import com.lumendome.traces.wire.Entry.Tombstone;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Walks over a disk's viewers, and deletes by name those who are under a {@link
 * com.lumendome.traces.wire.NamelessBan}. The walk follows from the bans on the disk, so a crash
 * only makes it begin again, and it also runs in a store that has merely copied a ban.
 */
public final class BanSweep {
  /** Each costs a few seeks, during which uploads wait. */
  private static final int VIEWERS_A_TICK = 32;

  private final Ledger ledger;
  private final Storage storage;
  private int bans;

  /** Null when there is nothing left to look at. */
  private byte @Nullable [] afterKey;

  public BanSweep(Ledger ledger, Storage storage) {
    this.ledger = ledger;
    this.storage = storage;
  }

  /** Call before each sync. */
  public void tick() {
    if (bans != ledger.deletes().namelessBans()) {
      bans = ledger.deletes().namelessBans();
      afterKey = Layout.CHUNKS;
    }
    for (int i = 0; i < VIEWERS_A_TICK && afterKey != null; i++) {
      List<Entry> next = ledger.page(afterKey, 1, true);
      if (next.isEmpty()) {
        afterKey = null;
        return;
      }
      Entry chunk = next.getFirst();
      Optional<Tombstone> delete = ledger.deletes().namelessBanOf(chunk);
      if (delete.isPresent() && !storage.makeRoomToErase()) {
        return;
      }
      delete.ifPresent(ledger::add);
      afterKey = Layout.afterAll(Layout.chunksOf(chunk.show(), chunk.viewer()));
      if (delete.isPresent()) {
        return; // Erasing is a tick's work by itself.
      }
    }
  }

  /** Until then, the disk may hold chunks of a viewer whose ban has no name. */
  public boolean isDone() {
    return bans == ledger.deletes().namelessBans() && afterKey == null;
  }

  /** What was deleted may have come back with a failed write. */
  public void startOver() {
    bans = 0;
    afterKey = null;
  }
}
