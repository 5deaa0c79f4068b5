package com.lumendome.lab.sim;

import com.lumendome.edge.site.link.LinkBudget;
import com.lumendome.lab.scenario.Fault;
import com.lumendome.machine.PeerMachine;

/** What a simulated machine runs, and its disk, which outlives each start. */
interface Program {
  PeerMachine start(Host host);

  /** How often the running program is ticked. */
  default long tickUs() {
    return LinkBudget.TICK_US;
  }

  /** The power is cut. */
  default void killed(Host host) {}

  /** Comes at the moment that a later rollback will go back to. */
  default void backUp(Fault.Rollback rollback) {}

  /** The node is down, and is about to start on an empty or an old disk. */
  default void replaceDisk(Fault fault) {}

  /** Asks the running program to shed its work. */
  default void drain() {}

  /** Whether a program that was asked to drain may now be stopped. */
  default boolean drained() {
    return true;
  }
}
