package com.lumendome.traces.disk;

import com.lumendome.host.files.RestartWitness;
import com.lumendome.host.files.RestartWitness.Mark;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/**
 * Remembers, apart from the disk, how far a voting store had come. A store whose process restarts
 * can then prove that its disk has not gone back. A witness may forget, but never keeps an earlier
 * mark in place of a later one.
 */
public interface ProgressWitness {

  /** The last mark, of its tombstones' fingerprint and its entries, if it is still known. */
  @Nullable Mark recall();

  void keep(@Nullable Mark mark);

  /** Keeps the marks in the machine's memory. */
  static ProgressWitness of(RestartWitness machine) {
    return new ProgressWitness() {
      @Override
      public @Nullable Mark recall() {
        return machine.recall().orElse(null);
      }

      @Override
      public void keep(@Nullable Mark mark) {
        try {
          if (mark == null) {
            machine.forget();
          } else {
            machine.keep(mark);
          }
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      }
    };
  }
}
