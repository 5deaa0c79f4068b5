package com.lumendome.host;

import com.lumendome.media.BadInputException;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** One thing that a node reads from its files. It keeps its last good value while they are bad. */
public final class Followed<T> {
  private final UnaryOperator<T> reader;
  private volatile T value;
  private volatile @Nullable String problem;

  /** {@code reader} is given the value in use. */
  public Followed(T first, UnaryOperator<T> reader) {
    this.value = first;
    this.reader = reader;
  }

  public T get() {
    return value;
  }

  public Optional<String> problem() {
    return Optional.ofNullable(problem);
  }

  /**
   * Returns whether there is a new value. What failed is tried again though no file has changed,
   * since the cause may be the clock, a mount, or a folder's mode.
   */
  public boolean refresh(boolean filesChanged) {
    if (!filesChanged && problem == null) {
      return false;
    }
    try {
      value = reader.apply(value);
      problem = null;
      return true;
    } catch (RuntimeException e) {
      problem = e instanceof BadInputException ? e.getMessage() : e.toString();
      return false;
    }
  }
}
