# Disks of version 0.4.0 from before a rebuild erase a show through another group (open)

It is what is left of [old disks in a cluster of several groups](old-disks-erase-through-other-group.md).

**How it shows.** A show's traces were deleted under 0.4.0, and all stores were later rebuilt. Two stores of one group then start on disks that no later version has used. Another group copies their delete, and erases what was saved of that show since the rebuild. A whole such group can do the same if the rebuilt stores have heard of it, or if either side has ever forgotten or changed a group.

**Cause.** Such disks have no origin and no claims, and two of them do not look foreign to each other.

**Failed attempt.** The fix for later disks, which compares claims and the names of groups, does not tell these from a group that missed a delete of its own cluster before the upgrade. Their lists are the same. To refuse both would keep sound data of 0.4.0 from opening. A store could wait for both peers before it answers other groups, but after a power cut one dead store would then stop every group.

**Test.** `RebuiltClusterTest.twoOldDisksOfVersion04EraseNothing`, marked as a known bug.
