# A restore that no site answers can bring back a deleted viewer or show, and succeeds (open)

**Found by** a model, by reading.

**How it shows.** A viewer or a whole show is deleted after the backup, over HTTP or from another machine. The stores lose all their disks, and the backup is restored while the sites are down. The chunks return. The command names the silent sites and asks to be run again, but exits with 0.

**Cause.** Only the sites still know the delete, and their silence does not count as a doubt.

**Rejected.** Exiting with 3 whenever a site is silent: restoring before the sites are started is a usual order, and programs that do so would fail although no delete was lost.

**Not tried yet.** A backup could note each group's origin, so that a restore needs the sites only after a rebuild.

**Test.** `TraceStoresIT.aRestoreThatBringsBackADeletedViewerDoesNotSucceed` and its twin for a show, which are expected to fail.
