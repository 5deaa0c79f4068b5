package com.lumendome.config;

/** What makes a site send viewers to its neighbors, besides faults, lack of room and drains. */
public enum SteeringMode {
  /** They go where they get more of a link, by what each can use of one. */
  PRICE,

  /** They go to the site with the fewest viewers a Mbps. A baseline. */
  LOAD,

  OFF
}
