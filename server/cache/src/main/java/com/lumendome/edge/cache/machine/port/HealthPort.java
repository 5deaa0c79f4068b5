package com.lumendome.edge.cache.machine.port;

/** Where the cache says which of its sources and disks fail. It may say the same many times. */
public interface HealthPort {
  /** The site plays on without the part. */
  default void fails(String part, String why) {}

  /** The same, of a source that does not answer at all. */
  default void isSilent(String part, String why) {
    fails(part, why);
  }

  /** The site cannot serve its viewers without the part, though another site might. */
  default void failsAndStopsSite(String part, String why) {}

  default void works(String part) {}
}
