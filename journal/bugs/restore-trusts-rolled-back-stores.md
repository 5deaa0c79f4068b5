# A restore needs no site if the stores run on old copies of their folders, and undoes a delete

**Found by** an independent model tester of the operator's tools.

**How it showed.** Copy the three stores' folders. Let a viewer upload, run `traces backup`, and delete the viewer over HTTP. Stop the site, and start the stores on the copies, which have nothing of the viewer. `traces restore` names the silent site, exits with 0, and brings the viewer's chunks back. With empty folders it restores nothing, and exits with 3.

**Cause.** `Restore.checkNoDeleteIsMissed` takes an equal lineage for proof that a group has kept its disks since the backup. Any older copy of those disks has that lineage too.

**Open.**
