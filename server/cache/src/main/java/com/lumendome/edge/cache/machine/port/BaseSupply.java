package com.lumendome.edge.cache.machine.port;

/**
 * What a site must wait for to send one base layer.
 *
 * @param usualBytes of one of its show's, or 0 if the show is not open
 * @param pastTheEnd the show has no such segment, so a viewer who is there lacks nothing
 */
public record BaseSupply(Wait waitsFor, double usualBytes, boolean pastTheEnd) {
  public static final BaseSupply AT_HAND = new BaseSupply(Wait.NOTHING, 0, false);

  /** {@code SOURCES} are the origins, stores and other sites. */
  public enum Wait {
    NOTHING,
    DISK,
    SOURCES
  }
}
