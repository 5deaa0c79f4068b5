# A group from before a rebuild brought a deleted show's traces back

**Found by** the model that [taught groups to compare their histories](old-disks-erase-through-other-group.md), which listed it as a limit.

**How it showed.** Delete a show's traces, and save more in the second group. Rebuild the first group alone from nothing, and delete the show again. Then add the second group with its old disks. It joined, and an export had its chunks and no complaint.

**Cause.** Both deletes had generation 1, and histories with equal generations passed for one.

**Fix.** A delete is announced with its time. Groups that share no claim now also clash if each has announced a show's last delete and they share no announcement. The old group is then refused as any other from before a rebuild, and an export fails even before the groups have met.

**Rejected.** To refuse all groups that share no claim and have deleted a show. Groups of 0.4.0 have neither claims nor announcements, and must open as they are. So an old group whose last delete is from 0.4.0 still passes.

**Cost.** Groups of 0.4.0 that both take a show's delete after their upgrade and before they have met need `traces adopt`.

**Test.** `RebuiltClusterTest.aGroupFromBeforeBringsNoShowBackThatBothHaveDeletedOnce`.
