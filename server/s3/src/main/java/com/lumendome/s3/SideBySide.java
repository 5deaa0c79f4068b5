package com.lumendome.s3;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.stream.Gatherers;

/** Makes several requests to a bucket at once. The first failure ends the others. */
final class SideBySide {
  interface Call<T, R> {
    R with(T item) throws IOException;
  }

  private SideBySide() {}

  /** The results, in the items' order. */
  static <T, R> List<R> map(List<T> items, int atOnce, Call<T, R> call) throws IOException {
    if (items.size() == 1) {
      return List.of(call.with(items.getFirst()));
    }
    try {
      return items.stream()
          .gather(Gatherers.mapConcurrent(atOnce, (T item) -> unchecked(call, item)))
          .toList();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  static <T, R> R unchecked(Call<T, R> call, T item) {
    try {
      return call.with(item);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
