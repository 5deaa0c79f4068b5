# A group that is forgotten while it runs says saved to a deleted viewer (open)

**Found by** a model, by reading. It is shown on the stores' logic, and not on real processes.

**How it shows.** A group is taken out of the cluster file and forgotten, but is left running, against the manual's steps. A viewer is then deleted. A site whose file lists the group sends it that viewer's chunk, and hears saved. No export has the chunk, and the group erases it as soon as it hears another group again.

**Cause.** A store asks whether its group was forgotten only [when it starts](forgotten-group-confirms-deleted-viewer.md).

**Why no fix is possible.** The other groups no longer answer it. To this group and its site, that is the same as if they were down or cut off, and then its stores must go on saving, since only their own group's faults may stop them. `forget` cannot wait for the group's consent, since it is meant for machines that are gone.

**Rejected.** A lease from another group: the loss of one of two groups would stop all saving.

**Test.** `GroupChangesTest.aGroupThatIsForgottenWhileItRunsDoesNotSaveADeletedViewer`, which is expected to fail.
