package com.lumendome.cli.upgrade;

import com.lumendome.keys.Keys;
import com.lumendome.keys.KeysInUse;
import com.lumendome.keys.TicketKeys;
import com.lumendome.keys.Tickets;
import com.lumendome.node.NodeStatus;
import com.lumendome.state.access.AccessChange;
import com.lumendome.state.access.AccessState;
import com.lumendome.tickets.AccessClient;
import java.io.IOException;
import java.time.InstantSource;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;

/**
 * Commits, once, which ticket keys of releases before 0.7 are in force, so that no key file revives
 * another.
 */
final class TicketKeysStep implements UpgradeStep {
  /** A keys folder that is out of date would end good tickets, and that cannot be undone. */
  @Override
  public void check(UpgradeRun upgrade) throws IOException {
    AccessState log = access(upgrade);
    if (log.keys().listsOlderKeys()) {
      return;
    }
    Tickets held = held(upgrade);
    Map<String, String> keyByHolder = new LinkedHashMap<>();
    new AccessClient(upgrade.cluster(), upgrade.nodes())
        .survey()
        .signing()
        .forEach((origin, key) -> keyByHolder.put(origin + " signs with", key));
    for (NodeStatus node : upgrade.statuses()) {
      Optional.ofNullable(node.keys())
          .map(KeysInUse::ticketKey)
          .ifPresent(key -> keyByHolder.put(node.id() + " has", key));
    }
    laterKey(log, held).ifPresent(key -> keyByHolder.put("The control log knows", key));
    for (Map.Entry<String, String> holder : keyByHolder.entrySet()) {
      if (!held.hasKey(holder.getValue())) {
        throw new IOException(
            "%s the ticket key %s, which %s lacks. Copy the present keys to whichever is behind"
                .formatted(
                    holder.getKey(), holder.getValue(), upgrade.cluster().settings().keys()));
      }
    }
    if (!held.keysFromOlderReleases().isEmpty()) {
      upgrade.say(
          "Of the ticket keys of older releases, only these stay in force: "
              + String.join(", ", new TreeSet<>(held.keysFromOlderReleases())));
    }
  }

  /**
   * A folder lacks an earlier key only if that was retired from it, but a later one if it is old.
   */
  static Optional<String> laterKey(AccessState log, Tickets held) {
    return log.ticketKeyIds().stream()
        .filter(_ -> TicketKeys.areOfOneSeries(log.ticketKeyIds()))
        .filter(key -> held.isNewer(key) && !log.keys().isRetired(key))
        .findAny();
  }

  @Override
  public void carryOver(UpgradeRun upgrade) {
    if (!access(upgrade).keys().listsOlderKeys()) {
      new AccessChange.OlderKeysInForce(held(upgrade).keysFromOlderReleases())
          .proposeTo(upgrade.log())
          .join()
          .orThrow();
    }
  }

  private static AccessState access(UpgradeRun upgrade) {
    return upgrade.log().view(AccessState.KIND).part(AccessState.KIND);
  }

  private static Tickets held(UpgradeRun upgrade) {
    return new Tickets(new Keys(upgrade.cluster().settings().keys()), InstantSource.system());
  }
}
