# A restore that no site answers can bring back a deleted viewer, and succeeds (open)

**Found by** a model, by reading.

**How it shows.** A viewer is deleted after the backup, over HTTP or from another machine. The stores lose all their disks, and the backup is restored while the sites are down. The viewer's chunks return. The command names the silent sites and asks to be run again, but exits with 0.

**Cause.** Only the sites still know the delete, and their silence does not count as a doubt.

**Rejected.** Exiting with 3 whenever a site is silent: restoring before the sites are started is a usual order, and programs that do so would fail although no delete was lost.

**Not tried yet.** A backup could note each group's origin, so that a restore needs the sites only after a rebuild.

**Test.** `TraceStoresIT.aRestoreThatBringsBackADeletedViewerDoesNotSucceed`, which is expected to fail.
