package com.lumendome.check.record;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The words that start the lines of viewers' and sites' files. Found without making a string. */
public enum Word {
  PLAYER,
  CLOCK,
  LINK,
  RATE,
  DIAL,
  WELCOME,
  BID,
  BEAT,
  GRANT,
  PIECE,
  FLOW,
  BASE,
  CLOSE,
  SAVED,
  STORES,
  START,
  SHOWING,
  PLACE,
  PLAY,
  SHOW,
  PAUSE,
  UNPAUSE,
  SEEK,
  LEAVE,
  SITE,
  TICK,
  END;

  private static final @Nullable Word[] TABLE = new Word[256];

  static {
    for (Word word : values()) {
      int slot = slot(word.letters);
      while (TABLE[slot] != null) {
        slot = (slot + 1) % TABLE.length;
      }
      TABLE[slot] = word;
    }
  }

  private final long letters =
      name().toLowerCase(Locale.ROOT).chars().asLongStream().reduce(0, (a, b) -> a << 8 | b);

  /** Finds the word whose letters, a byte each, make up {@code letters}. */
  static @Nullable Word of(long letters) {
    int slot = slot(letters);
    Word word = TABLE[slot];
    while (word != null && word.letters != letters) {
      slot = (slot + 1) % TABLE.length;
      word = TABLE[slot];
    }
    return word;
  }

  private static int slot(long letters) {
    return (int) ((letters * 0x9E3779B97F4A7C15L) >>> 56);
  }
}
