# A delete by version 0.4.0 drops a later backup's show

**Found by** an independent model tester of the trace stores.

**How it showed.** The stores started afresh after an upgrade. A restore of their backup left out a show that had been deleted before the upgrade, with exit 0.

**Cause.** Such a delete has no intent, so no time, and counted as later than any backup.

**Fix.** If the stores no longer hold it and a later version made the backup, the restore names the show and exits with 3.

**Test.** `DeletedShowsTest.aLostDeleteOfVersion040MayHaveComeBeforeALaterVersionsBackup`.
