package com.lumendome.cli.upgrade;

import com.lumendome.origin.OriginClient;
import com.lumendome.origin.storage.UnfinishedShow;

/**
 * Origins of the last release put any copy on sale by themselves. This names those that need a
 * command now.
 */
final class UncommittedShows implements UpgradeStep {
  @Override
  public void carryOver(UpgradeRun upgrade) {
    // The question also has the origins commit the requests that waited for the gate.
    OriginClient.Sightings stored =
        new OriginClient(upgrade.cluster(), upgrade.nodes()).unfinished();
    stored.unfinished().stream()
        .filter(
            copy ->
                Boolean.TRUE.equals(copy.heldBack())
                    || UnfinishedShow.WAITS_FOR_H264.equals(copy.damage()))
        .forEach(copy -> upgrade.say(copy.notice("the origins' storage") + "."));
    stored
        .silent()
        .keySet()
        .forEach(
            origin ->
                upgrade.say(
                    origin
                        + " did not list its shows; 'lumen shows' names any that is not on sale."));
  }
}
