package com.lumendome.edge.cache.machine.port;

/**
 * What a site must wait for to send one base layer.
 *
 * @param usualBytes of one of its show's, or 0 if the show is not open
 */
public record BaseSupply(Wait waitsFor, double usualBytes) {
  public static final BaseSupply AT_HAND = new BaseSupply(Wait.NOTHING, 0);

  /** {@code SOURCES} are the origins, stores and other sites. */
  public enum Wait {
    NOTHING,
    DISK,
    SOURCES
  }
}
