package com.lumendome.control;

import com.lumendome.media.BadInputException;
import java.util.stream.Stream;

/** The formats of the control state, each named for the first release that wrote it. */
public enum Format {
  OF_0_6(1),
  OF_0_7(2),
  OF_0_8(3);

  /** The one in which a new log begins, and to which an upgrade leads. */
  public static final Format NEWEST = OF_0_8;

  private final int number;

  Format(int number) {
    this.number = number;
  }

  /** As it is stored and sent. */
  public int number() {
    return number;
  }

  /** Release 0.6 states no number, which counts as 0. */
  public static Format numbered(long number) {
    return Stream.of(values())
        .filter(format -> format.number() >= number)
        .findFirst()
        .orElseThrow(() -> new BadInputException("the control state is from a later release"));
  }

  public boolean includes(Format other) {
    return compareTo(other) >= 0;
  }

  /** The oldest release that reads it, such as "0.8". */
  public String release() {
    return name().substring("OF_".length()).replace('_', '.');
  }
}
