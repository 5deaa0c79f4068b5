# A copy that keeps its dates can be sold before its last sharp tiles arrive

**Found by** the model that made [an earlier fix](second-copy-sold-too-early.md), as its limit.

**How it shows.** A show that is on sale lacks packs of sharp tiles, and a tool overwrites its manifest in place and keeps the date. The origin sells it once the base layers are there. So it does if a new manifest gets the old one's inode number on a file system without times of birth. Viewers lack those sharp tiles until they arrive.

**Cause.** Only the manifest's time of last change has moved, as after a `chmod`. After that, a show that has lost a pack [must stay on sale](chmod-stops-sale-of-scratched-show.md).

**Open.** Move the old folder away before you copy, and delete it afterwards.

**Attempt.** We took the copy for a new one unless the manifest's mode, owner, group or number of links had changed. The test below then passes, but `aChmodThatChangesNoModeStopsNoSale` fails. Both leave the same bytes and attributes, so no look at the folder tells them apart. A sale that stops until a repair is worse than a few blurred tiles.

**Test.** `HeldCopiesTest.soIsOneThatOverwritesTheManifestAndKeepsItsDate` is expected to fail.
