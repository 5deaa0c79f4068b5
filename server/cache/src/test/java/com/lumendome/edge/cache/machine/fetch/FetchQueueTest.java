package com.lumendome.edge.cache.machine.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.edge.cache.TestShow;
import com.lumendome.edge.cache.machine.port.Pieces;
import com.lumendome.edge.cache.machine.port.Wanted;
import com.lumendome.media.Digest;
import com.lumendome.transport.pacing.FetchClass;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;

class FetchQueueTest {
  private static final long NOW_MS = 10_000;
  private static final Wanted BASE = new Wanted.Head(Digest.ZERO, 0);
  private static final Wanted SHARP =
      new Wanted.Tiles(Digest.ZERO, 0, new TestShow(1, 1).indexes.getFirst(), new Pieces(1));

  private final FetchQueue queue = new FetchQueue();
  private long numbers;

  @Test
  void fetchesLeaveByClassAndThenByDeadline() {
    Fetch<?> warming = add(SHARP, Need.SOME_TIME);
    Fetch<?> farBase = add(BASE, Need.SOME_TIME);
    Fetch<?> nextTile = add(SHARP, Need.by(NOW_MS + 500));
    Fetch<?> tileOnScreen = add(SHARP, Need.by(NOW_MS - 500));
    Fetch<?> aheadBase = add(BASE, Need.by(NOW_MS + FetchClass.AHEAD_MS));
    Fetch<?> dueBase = add(BASE, Need.NOW);

    assertThat(takeAll(NOW_MS))
        .containsExactly(dueBase, aheadBase, tileOnScreen, nextTile, farBase, warming);
  }

  @Test
  void aBaseLayerThatHasADeadlinePassesSharpTilesHoweverFarThatIs() {
    add(SHARP, Need.NOW);
    Fetch<?> base = add(BASE, Need.by(NOW_MS + 2 * FetchClass.AHEAD_MS));

    assertThat(queue.first(NOW_MS)).isSameAs(base);
  }

  @Test
  void aFullQueueGivesUpWhatCanWaitLongest() {
    IntStream.range(1, FetchQueue.MAX_QUEUED).forEach(_ -> add(BASE, Need.SOME_TIME));
    Fetch<?> last = add(BASE, Need.SOME_TIME);
    Fetch<?> due = new Fetch<>(BASE, 1, Need.NOW);

    assertThat(queue.add(due)).isSameAs(last);
    assertThat(queue.first(NOW_MS)).isSameAs(due);
  }

  @Test
  void aFetchThatOvertookAnotherIsNotHeldOnceItHasLeft() {
    Fetch<?> first = add(SHARP, Need.SOME_TIME);
    WeakReference<Fetch<?>> overtaker = overtake();
    Awaitility.await()
        .until(
            () -> {
              System.gc();
              return overtaker.refersTo(null);
            });

    assertThat(takeAll(NOW_MS)).containsExactly(first);
  }

  private WeakReference<Fetch<?>> overtake() {
    Fetch<?> fetch = add(SHARP, Need.SOME_TIME);
    queue.remove(fetch);
    fetch.need = Need.NOW;
    queue.add(fetch);
    assertThat(queue.first(NOW_MS)).isSameAs(fetch);
    queue.remove(fetch);
    return new WeakReference<>(fetch);
  }

  private Fetch<?> add(Wanted wanted, Need need) {
    Fetch<?> fetch = new Fetch<>(wanted, 1, need);
    fetch.number = numbers++;
    assertThat(queue.add(fetch)).isNull();
    return fetch;
  }

  private List<Fetch<?>> takeAll(long nowMs) {
    List<Fetch<?>> taken = new ArrayList<>();
    for (Fetch<?> next = queue.first(nowMs); next != null; next = queue.first(nowMs)) {
      queue.remove(next);
      taken.add(next);
    }
    return taken;
  }
}
