package com.lumendome.cli.upgrade;

import com.lumendome.keys.Keys;
import com.lumendome.keys.Tickets;
import com.lumendome.state.access.AccessChange;
import com.lumendome.tickets.AccessClient;
import java.io.IOException;
import java.time.InstantSource;
import java.util.Map;
import java.util.TreeSet;

/**
 * Commits which ticket keys of older releases are in force, so that no key file revives another.
 */
final class TicketKeysStep implements UpgradeStep {
  /** A keys folder that is out of date would end good tickets, and that cannot be undone. */
  @Override
  public void check(UpgradeRun upgrade) throws IOException {
    Tickets held = held(upgrade);
    for (Map.Entry<String, String> signer :
        new AccessClient(upgrade.cluster(), upgrade.nodes()).survey().signing().entrySet()) {
      if (!held.hasKey(signer.getValue())) {
        throw new IOException(
            "%s signs with the ticket key %s, which %s lacks. Copy the present keys to whichever of the two is behind"
                .formatted(
                    signer.getKey(), signer.getValue(), upgrade.cluster().settings().keys()));
      }
    }
    if (!held.keysFromOlderReleases().isEmpty()) {
      upgrade.say(
          "Of the ticket keys of older releases, only these stay in force: "
              + String.join(", ", new TreeSet<>(held.keysFromOlderReleases())));
    }
  }

  @Override
  public void carryOver(UpgradeRun upgrade) {
    new AccessChange.OlderKeysInForce(held(upgrade).keysFromOlderReleases())
        .proposeTo(upgrade.log())
        .join()
        .orThrow();
  }

  private static Tickets held(UpgradeRun upgrade) {
    return new Tickets(new Keys(upgrade.cluster().settings().keys()), InstantSource.system());
  }
}
