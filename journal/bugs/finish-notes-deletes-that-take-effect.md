# `upgrade finish` notes as lost deletes that then take effect

**Found by** [the outside check](../outside-check-0.7.md#one-that-is-open), in its story `gate`.

**How it showed.** A backup from before the upgrade was restored without one site, which had two later deletes of viewers. `upgrade finish` exited with 3 in five runs of seven, and left a note that the stores lacked them. Seconds later both had taken effect.

**Cause.** The site can hand its deletes back only past the gate, and the import read the stores at once. If the site won that race, its copy also took the stores over, and the import was skipped, with any delete that only the stores had.

**Fix.** Past the gate, the command waits until every running node is in the log's present epoch, and has no doubt about a ban that the log holds. A copy that is handed back no longer takes the stores over while an upgrade is under way.

**Cost.** An upgrade from 0.6.1 waits up to 30 s for a node that does not follow the log, and then names it and exits with 3.

**Test.** `DeletesImportTest.aDeleteThatANodeHasHandedBackIsNotNotedAsLost`, `ErasuresTest.aCopyThatIsHandedBackDoesNotCutAnUpgradeShort`, and the story `gate`.
