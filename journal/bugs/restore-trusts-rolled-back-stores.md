# A restore needs no site if the stores run on old copies of their folders, and undoes a delete

**Found by** an independent model tester of the operator's tools.

**How it showed.** Copy the three stores' folders. Let a viewer upload, run `traces backup`, and delete the viewer over HTTP. Stop the site, and start the stores on the copies, which have nothing of the viewer. `traces restore` names the silent site, exits with 0, and brings the viewer's chunks back. With empty folders it restores nothing, and exits with 3.

**Cause.** `Restore.checkNoDeleteIsMissed` takes an equal lineage for proof that a group has kept its disks since the backup. Any older copy of those disks has that lineage too.

**Fix.** A backup notes how far two stores of each group have come in every stream. A restore goes past a silent site only if every group has come at least that far. A copy from after the backup passes, but then holds that group's chunks already.

**Cost.** To restore a backup of 0.6.0, every site must answer, or the operator must give `--despite-silent-sites`.

**Test.** `TraceBackupsTest.storesOnOldCopiesOfTheirFoldersAreNotRestoredPastASilentSite`.
