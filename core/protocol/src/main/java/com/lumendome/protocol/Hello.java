package com.lumendome.protocol;

import com.lumendome.media.BadInputException;
import java.util.EnumSet;
import java.util.Set;

/**
 * Opens a connection. It travels in the WebSocket's URL beside the ticket, and counts as bid 0.
 *
 * @param counter with the nonce, ranks this viewer's connections: the highest wins the seat
 * @param bufferSegments how many segments of base layer the player keeps ahead of its playhead
 * @param link what it has received is the {@link #baseOffset}
 * @param abilities from the URL's {@code can}
 */
public record Hello(
    long counter,
    long nonce,
    Need need,
    int bufferSegments,
    Playhead playhead,
    LinkReport link,
    Set<Ability> abilities) {
  /** What a player accepts beyond its buffer, such as a site sends before it hears of a pause. */
  public static final int SPARE_SEGMENTS = 4;

  public static final int MIN_BUFFER_SEGMENTS = 5;
  public static final int MAX_BUFFER_SEGMENTS = 16;

  /** The largest integer that a browser holds exactly. */
  public static final long MAX_COUNTER = (1L << 53) - 1;

  /** A player's counters all leave the remainder that its viewing's number leaves by this. */
  public static final long MARKS = 1 << 24;

  /** How badly the viewer needs a place, which decides how full a site may be to admit it. */
  public enum Need {
    NEWCOMER,
    /** It has lost its own site. */
    DISPLACED,
    /** Every site that it knows has refused it or is silent. */
    LAST_RESORT
  }

  public Hello {
    if (counter < 0 || counter > MAX_COUNTER) {
      throw new BadInputException("a connection's counter is 0 to 2^53 - 1");
    }
    if (bufferSegments < MIN_BUFFER_SEGMENTS || bufferSegments > MAX_BUFFER_SEGMENTS) {
      throw new BadInputException("a base buffer holds 5 to 16 segments, not " + bufferSegments);
    }
    abilities = Set.copyOf(abilities);
  }

  /** The hello of a client that asks for nothing beyond the first version. */
  public Hello(
      long counter, long nonce, Need need, int bufferSegments, Playhead playhead, LinkReport link) {
    this(counter, nonce, need, bufferSegments, playhead, link, Set.of());
  }

  public Hello with(Set<Ability> asked) {
    return new Hello(counter, nonce, need, bufferSegments, playhead, link, asked);
  }

  public Hello and(Ability further) {
    Set<Ability> all = EnumSet.of(further);
    all.addAll(abilities);
    return with(all);
  }

  /** The bytes of the first missing base layer that are in hand, and need not be sent. */
  public long baseOffset() {
    return can(Ability.HEDGE) ? link.receivedBytes() : 0;
  }

  public boolean can(Ability ability) {
    return abilities.contains(ability);
  }
}
