# A second delete's bytes stay on a full disk

**Found by** an independent model tester of the trace stores.

**How it showed.** After one purge another program filled the disk again, and the next purge had no room.

**Cause.** The file that holds room for deletes grew back only to a quarter of what was free.

**Fix.** It takes back what it gave up.

**Cost.** None.

**Test.** `FullDiskTest.aDiskWithNotOneByteFreeStillDeletesAndPurges`.
