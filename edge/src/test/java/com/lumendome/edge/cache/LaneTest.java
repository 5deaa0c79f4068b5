package com.lumendome.edge.cache;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.media.Digest;
import java.lang.ref.WeakReference;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;

class LaneTest {
  private final Lane lane = new Lane(8, 1 << 20);

  @Test
  void aFetchThatOvertookTheReadAheadIsNotHeldOnceItHasEnded() {
    Fetch<byte[]> first = fetch();
    lane.add(first);

    WeakReference<Fetch<?>> overtaker = overtake();

    Awaitility.await()
        .until(
            () -> {
              System.gc();
              return overtaker.refersTo(null);
            });
    assertThat(lane.take(false)).isSameAs(first);
    assertThat(lane.take(false)).isNull();
  }

  private WeakReference<Fetch<?>> overtake() {
    Fetch<byte[]> fetch = fetch();
    lane.add(fetch);
    fetch.need = Need.NOW;
    lane.add(fetch);
    assertThat(lane.take(false)).isSameAs(fetch);
    lane.ended(fetch);
    return new WeakReference<>(fetch);
  }

  private static Fetch<byte[]> fetch() {
    return new Fetch<>(Part.whole(Digest.ZERO, "0/index"), false, Need.AHEAD, null, bytes -> bytes);
  }
}
