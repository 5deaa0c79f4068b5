# Two machines overbook their link as one wakes from a pause

**Found by** the random fault schedules, at commit c7bcf569. Of 10,000 from seed 2,900,000,000, 6,810 were played before the run's time limit, and 40 failed. 36 tame ones missed a base layer's deadline. In three wild ones (2,900,003,819, 2,900,005,693 and 2,900,008,983) the checker could not decide `traces`: a chunk was on no store, and it cannot tell which of two groups had it. In each, at least two stores of one group were wiped or rolled back, which would excuse the loss if the chunk was theirs. The last is this one.

**How it showed.** In wild schedule 2,900,002,027, the machines of `s1` had promised 23.659 Mbps on a link that carries 23.505. That was at 19.23 s, as a pause of `s1-2` ended. The schedule also edits the map.

**Cause.** While `s1-2` was paused with a floor of 48% of the link, an edit of the capacity lowered the floors to 45%. Then the keeper, `s1-1`, restarted. It had forgotten the other's floor, set aside the 45% of its own map, and leased itself 55%. The pause only made it brief: beside a machine that is cut off, the sum stays at up to 114% for as long as the cut lasts. The excess is base layers, so grants alone still fitted. It was not shown on real processes.

**Fix.** For a machine that it has not heard since its own start, a keeper sets aside the largest floor that its data folder notes. Without a note it takes an equal share of the link, which is the most that any capacity gives. It does not report that guess to the others, which would hand it back for ever. The same mistake [in the other direction](raised-floor-overbooks-link.md) had a fix of its own.

**The first fix always took the equal share.** An independent model tester of it restarted one of four machines beside three dead ones, with no edit at all. It had 25% of the link instead of 64%, and all its viewers stalled. The note had been passed over, since a machine that was stopped has missed edits. The second fix assumed that no floor rises beside a silent machine, which is [not so for a new sibling's](absent-machine-misses-new-floor.md).

**Not chosen.** To set an equal share aside for every silent machine: each crash would cost that. To make `map apply` refuse the edit: a machine can fall silent just after the check.

**Cost.** A keeper that starts without the note beside a dead machine leases 50% of the link instead of 64% in a site of two, and 75% instead of 88% in one of four. Beside three dead of four it has 25%, which is too little for a full site's base layers. That lasts until it hears that machine, or the machine leaves the map.

**Limit.** The equal share is that of the keeper's own map. A machine that has missed a lower link or a new sibling can have more. `map apply` refuses those edits beside it, but a copied file is not checked.

**Tests.** `OverbookedLinkTest`, and in `LinkLeaseTest`, `aKeeperThatRestartsLeavesRoomForAFloorFromBeforeTheCapacityWasLowered`, `alsoByWhatItsDataFolderSays` and `atTheUsualCapacityARestartBesideDeadMachinesCostsNothing`. `MapApplyTest#aMachineRemembersItsDeadSiblingsFloorOverARestart` has the file. [An old disk](old-disk-forgets-large-floor.md) is still open.
