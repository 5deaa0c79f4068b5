package com.lumendome.control.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.control.Outcome;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Records what callers saw of a {@code Tally}, and judges whether one order explains it all. */
final class TallyHistory {
  /** {@code began} and {@code ended} count the events of the run, so no two are equal. */
  private record Write(long number, long began, long ended, Outcome outcome) {}

  private record View(long began, List<Long> numbers) {}

  private final Map<Long, Write> writes = new HashMap<>();
  private final List<View> views = new ArrayList<>();
  private long clock;

  long now() {
    return ++clock;
  }

  /** Returns what takes the outcome. A caller that dies first leaves it unknown. */
  Consumer<Outcome> proposed(long number) {
    long began = now();
    writes.put(number, new Write(number, began, Long.MAX_VALUE, new Outcome.Unknown("no answer")));
    return outcome -> writes.put(number, new Write(number, began, now(), outcome));
  }

  /** A view that must hold all that was confirmed before {@code began}. */
  void saw(long began, List<Long> numbers) {
    views.add(new View(began, numbers));
  }

  long commits() {
    return writes.values().stream().filter(w -> w.outcome() instanceof Outcome.Committed).count();
  }

  /** {@code order} is the final state. */
  void check(List<Long> order) {
    assertThat(new HashSet<>(order)).as("each change acts at most once").hasSize(order.size());
    TreeMap<Long, Integer> placeConfirmedAt = new TreeMap<>();
    for (Write write : writes.values()) {
      int place = order.indexOf(write.number()) + 1;
      if (write.outcome() instanceof Outcome.Committed(long _, byte[] result)) {
        assertThat(place)
            .as("the place of the confirmed %d", write.number())
            .isEqualTo(ByteBuffer.wrap(result).getLong());
        placeConfirmedAt.put(write.ended(), place);
      } else if (!(write.outcome() instanceof Outcome.Unknown)) {
        assertThat(place).as("the place of %s", write).isZero();
      }
    }
    placeConfirmedAt.put(0L, 0);
    int[] highest = {0};
    placeConfirmedAt.replaceAll((_, place) -> highest[0] = Math.max(highest[0], place));
    for (int place = 1; place <= order.size(); place++) {
      long began = writes.get(order.get(place - 1)).began();
      assertThat(placeConfirmedAt.floorEntry(began).getValue())
          .as("the order in time")
          .isLessThan(place);
    }
    for (View view : views) {
      int size = view.numbers().size();
      assertThat(size)
          .as("a view is not stale")
          .isBetween(placeConfirmedAt.floorEntry(view.began()).getValue(), order.size());
      assertThat(view.numbers().equals(order.subList(0, size))).as("a view is a prefix").isTrue();
    }
  }
}
