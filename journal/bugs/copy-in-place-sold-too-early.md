# A copy that keeps its dates can be sold before its last sharp tiles arrive

**Found by** the model that made [an earlier fix](second-copy-sold-too-early.md), as its limit.

**How it shows.** A show that is on sale lacks packs of sharp tiles, and a tool overwrites its manifest in place and keeps the date. The origin sells it once the base layers are there. So it does if a new manifest gets the old one's inode number on a file system without times of birth. Viewers lack those sharp tiles until they arrive.

**Cause.** Only the manifest's time of last change has moved, as after a `chmod`. After that, a show that has lost a pack [must stay on sale](chmod-stops-sale-of-scratched-show.md).

**Fix.** No origin infers from a folder's attributes that a copy is done. A tool copies into `.incoming`, and `publish --keep` checks every byte before it moves or mends anything; see [sale by commit](../sale-by-commit.md). To overwrite a served folder is damage, like a lost file, and the manual no longer offers it.

**Attempt.** We took the copy for a new one unless the manifest's mode, owner, group or number of links had changed. The bug's test then passes, but `aChmodThatChangesNoModeStopsNoSale` fails. Both leave the same bytes and attributes, so no look at the folder tells them apart. A sale that stops until a repair is worse than a few blurred tiles.

**Test.** `HeldCopiesTest.aSecondCopyReplacesADamagedOneOnlyOnceEveryByteHasArrived`. It replaces that test, which no design could pass together with the one on `chmod`.
