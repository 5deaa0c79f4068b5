package com.lumendome.edge.server.upgrade;

import com.lumendome.edge.site.link.MachineShare;
import java.time.Duration;

/**
 * Until the upgrade is finished, a sibling may run 0.6.1, whose machines lease the link from one of
 * them. That one takes this machine for a silent one, and leaves it only a floor.
 */
public final class KeepersFloor {
  /** For so long after its last life, the machine's floor may still be lent to the others. */
  public static final Duration LENDING = Duration.ofMillis(1_500);

  /** The least that 0.6.1 sets aside for all machines but one, as a part of the link. */
  private static final double FLOORS = 0.36;

  private KeepersFloor() {}

  public static MachineShare within(MachineShare share) {
    int machines = share.machines();
    return machines == 1
        ? share
        : new MachineShare(
            share.rate() * machines * FLOORS / (machines - 1), share.places(), machines);
  }
}
