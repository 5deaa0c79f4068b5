package com.lumendome.cli.upgrade;

import java.io.IOException;

/**
 * One subject's share of {@code lumen upgrade finish}. The command may be cut short anywhere and be
 * repeated, so both methods also run on a cluster that has been through them, and on a new one.
 */
interface UpgradeStep {
  /**
   * Changes nothing. It says what {@link #carryOver} would do, or throws to stop the upgrade. Every
   * step is checked before the gate is passed, and a dry run ends there.
   */
  default void check(UpgradeRun upgrade) throws IOException {}

  /** Runs past the gate, and commits what earlier releases kept outside the log. */
  default void carryOver(UpgradeRun upgrade) throws IOException {}
}
