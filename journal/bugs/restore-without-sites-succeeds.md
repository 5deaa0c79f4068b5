# A restore that no site answers brings back a deleted viewer or show, and succeeds

**Found by** a model, by reading.

**How it showed.** A viewer or a whole show was deleted after the backup, over HTTP or from another machine. The stores lost all their disks, and the backup was restored while the sites were down. The chunks returned. The command named the silent sites, but exited with 0.

**Cause.** Only the sites still knew the delete, and the restore went on without them.

**Fix.** A backup notes the origin of each group. Every group has every delete, so a restore needs no site while two stores of one group still name such an origin. Otherwise every site must answer, or nothing is restored.

**Rejected.** Needing the sites for every restore would let one dead site stop a restore into living stores. Restoring first and then exiting with 3 would still undo the delete. One answering site is not enough, since it may have been down during the delete.

**Cost.** A restore into rebuilt or other stores, and any restore of an earlier version's backup, needs all sites or `--despite-silent-sites`. A hung store delays a backup by 1 s more.

**Test.** `TraceStoresIT.aRestoreThatBringsBackADeletedViewerDoesNotSucceed` and its twin for a show.
