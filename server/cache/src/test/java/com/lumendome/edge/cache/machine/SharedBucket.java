package com.lumendome.edge.cache.machine;

import com.lumendome.edge.cache.machine.port.Pieces;
import com.lumendome.edge.cache.machine.port.SegmentKey;
import com.lumendome.edge.cache.machine.port.Wanted;
import com.lumendome.media.Bitrates;
import com.lumendome.media.Grid;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * A bucket whose link its transfers share equally, behind origins and caches that behave as nginx
 * does. Files count at their real size.
 */
final class SharedBucket {
  static final int STEP_MS = 5;

  private static final long LOCK_POLL_MS = 500;
  private static final long CACHE_STALL_MS = 5_000;
  private static final long ORIGIN_STALL_MS = 1_500;

  private record Pack(String cache, int segment, int level) {}

  private static final class Transfer {
    double leftBytes;

    Transfer(double bytes) {
      leftBytes = bytes;
    }
  }

  private record Request(
      List<Transfer> needs, long pollMs, long askedAtMs, long stallMs, Consumer<Boolean> came) {}

  private final Map<Pack, Transfer> packs = new HashMap<>();
  private final List<Transfer> transfers = new ArrayList<>();
  private final List<Request> requests = new ArrayList<>();
  private long nowMs;

  /** In copies of the show as it plays. */
  double rate;

  /** Of one segment. */
  double sentCopies;

  /** A miss fetches the whole pack, to its end. Others who want it look again twice a second. */
  void askCache(String cache, Wanted wanted, Consumer<Boolean> came) {
    List<Transfer> needs = new ArrayList<>();
    long pollMs = STEP_MS;
    for (int level : Arrays.stream(pieces(wanted)).map(Pieces::level).distinct().toArray()) {
      Pack pack = new Pack(cache, SegmentKey.of(wanted).segment(), level);
      pollMs = packs.containsKey(pack) && packs.get(pack).leftBytes > 0 ? LOCK_POLL_MS : pollMs;
      needs.add(packs.computeIfAbsent(pack, _ -> transfer(Grid.sphereBytes(level))));
    }
    requests.add(new Request(needs, pollMs, nowMs, CACHE_STALL_MS, came));
  }

  /** An origin reads only what it is asked for, while the site waits, and keeps nothing. */
  void askOrigin(Wanted wanted, Consumer<Boolean> came) {
    Transfer own = transfer(Arrays.stream(pieces(wanted)).map(SharedBucket::bytes).sum());
    requests.add(new Request(List.of(own), STEP_MS, nowMs, ORIGIN_STALL_MS, came));
  }

  void step() {
    nowMs += STEP_MS;
    double share = rate * Bitrates.FULL_SIZE.segmentBytes() * STEP_MS / 1e3 / transfers.size();
    for (Transfer transfer : transfers) {
      sentCopies += Math.min(share, transfer.leftBytes) / Bitrates.FULL_SIZE.segmentBytes();
      transfer.leftBytes -= share;
    }
    transfers.removeIf(transfer -> transfer.leftBytes <= 0);
    requests.removeIf(this::end);
  }

  private boolean end(Request request) {
    long waitedMs = nowMs - request.askedAtMs();
    boolean came =
        waitedMs % request.pollMs() == 0
            && request.needs().stream().allMatch(transfer -> transfer.leftBytes <= 0);
    boolean ends = came || waitedMs >= request.stallMs();
    if (ends) {
      if (request.stallMs() == ORIGIN_STALL_MS) {
        transfers.removeAll(request.needs());
      }
      request.came().accept(came);
    }
    return ends;
  }

  private Transfer transfer(double bytes) {
    transfers.add(new Transfer(bytes));
    return transfers.getLast();
  }

  private static int[] pieces(Wanted wanted) {
    return (wanted instanceof Wanted.Tiles tiles ? tiles.which() : Pieces.BASE_LAYER).numbers();
  }

  private static int bytes(int piece) {
    return Grid.sphereBytes(Pieces.level(piece)) / (piece == Pieces.BASE ? 1 : Grid.TILES);
  }
}
