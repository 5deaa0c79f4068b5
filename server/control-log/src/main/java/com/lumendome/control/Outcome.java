package com.lumendome.control;

import com.lumendome.media.BadInputException;

/** What became of a proposed change. */
public sealed interface Outcome {
  /** It took effect exactly once, at this index. */
  record Committed(long index, byte[] result) implements Outcome {}

  /** Its part refused it as bad input, and nothing changed. */
  record Refused(String why) implements Outcome {}

  /** The log was out of reach. The change has not taken effect, and never will. */
  record NotCommitted(String why) implements Outcome {
    public LogUnavailableException failure() {
      return new LogUnavailableException(why + ". Nothing was changed, and nothing will be");
    }
  }

  /** The log went out of reach. The change may have taken effect, or may still do so. */
  record Unknown(String why) implements Outcome {
    public LogUnavailableException failure() {
      return new LogUnavailableException(why + ". The change may still take effect");
    }
  }

  /**
   * This, if it is a commit.
   *
   * @throws BadInputException if it was refused
   * @throws LogUnavailableException otherwise, saying whether the change may still take effect
   */
  default Committed orThrow() {
    return switch (this) {
      case Committed committed -> committed;
      case Refused(String why) -> throw new BadInputException(why);
      case NotCommitted denied -> throw denied.failure();
      case Unknown unknown -> throw unknown.failure();
    };
  }
}
