# Disks of version 0.4.0 from before a rebuild erase a show through another group

It is what is left of [old disks in a cluster of several groups](old-disks-erase-through-other-group.md).

**How it showed.** A show's traces were deleted under 0.4.0, and all stores were later rebuilt. Two stores of one group then start on disks that no later version has used. Another group copies their delete, and erases what was saved of that show since the rebuild. A whole such group can do the same if the rebuilt stores have heard of it, or if either side has ever forgotten or changed a group.

**Cause.** Such disks have no origin and no claims, and two of them do not look foreign to each other.

**Failed attempt.** The fix for later disks, which compares claims and the names of groups, does not tell these from a group that missed a delete of its own cluster before the upgrade. Their lists are the same. To refuse both would keep sound data of 0.4.0 from opening. A store could wait for both peers before it answers other groups, but after a power cut one dead store would then stop every group.

**Fix.** The stores no longer guess. Groups whose deletes of shows differ copy nothing from each other unless they know a claim in common, and the rule that let through lists with the same groups' names is gone. Groups of 0.4.0 that agree, as in any ordinary upgrade, meet at once and so gain common claims. A group that really missed a delete says so, and waits for `lumen traces adopt`, which saves one new claim on every group. That needs no new message or format.

A second path showed in the test of the first. An empty disk took any group's list unchecked while it held no chunk, so beside two old peers it joined their delete to the new groups' claims. Now only a disk that holds no show's delete either is unchecked.

**Rejected.** Asking the operator for every disk of 0.4.0: a plain upgrade would then not open its data without a new step, though equal lists can erase nothing.

**A third path.** A whole new group that was added while two groups clashed took both lists, since its disks were blank, and so gave each side the other's claims. In four of five orders of arrival the rebuilt group lost its chunks; in the fifth the new group kept the old delete and never joined. Checking each list against the first that was taken would not do, since two new stores can each take another side and then stream to each other. So a blank disk now holds what it reads until it has read two stores of every other group, and takes it only if no two lists clash. Any two stores of a group overlap, so no two new stores can choose different sides.

**Tests.** `RebuiltClusterTest`: `twoOldDisksOfVersion04EraseNothing` and the three after it, `aNewGroupDoesNotJoinTwoHistoriesThatClash`, and `aGroupThatMissedADeleteOfItsOwnClusterCarriesItOut` for the adoption.
