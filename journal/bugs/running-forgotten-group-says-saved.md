# A group that is forgotten while it runs says saved to a deleted viewer (open)

**Found by** a model, by reading. It is shown on the stores' logic, and not on real processes.

**How it shows.** A group is taken out of the cluster file and forgotten, but is left running, against the manual's steps. A viewer is then deleted. A site whose file lists the group sends it that viewer's chunk, and hears saved. No export has the chunk, and the group erases it as soon as it hears another group again.

**Cause.** A store asks whether its group was forgotten only [when it starts](forgotten-group-confirms-deleted-viewer.md).

**Not tried.** The other groups could tell it that it was forgotten, and it would then stop. They take no connection from a node that their cluster file lacks, so that needs a new exception in `server/node`. Or `forget` could tell the group, if it were given the former addresses.

**What no fix can cover.** A forgotten group that is also cut off sees the same as one whose fellow groups are down, and must then go on saving.

**A wrong argument** first claimed that for every forgotten group. A model that reviewed it pointed out that the others' silence is a choice.

**Rejected.** A lease from another group: the loss of one of two groups would stop all saving.

**Test.** `GroupChangesTest.aGroupThatIsForgottenWhileItRunsDoesNotSaveADeletedViewer`, which is expected to fail.
