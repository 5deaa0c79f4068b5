# A restore leaves a show out of a backup that version 0.4.0 made of the same stores

**Found by** an independent model tester of the trace stores. The fix of [restore-undoes-show-delete](restore-undoes-show-delete.md) had caused it.

**How it showed.** A show's traces were deleted on upgraded stores, more were saved, and a command of version 0.4.0 made a backup. The restore left the show out, said that the backup was "made elsewhere", and exited with 3.

**Cause.** A backup lists the announcements of its deletes, which tell them from deletes with the same number in other stores. One of version 0.4.0 has no such list, and that was read as an empty one.

**Fix.** Such a backup knows a delete if it holds the delete's record and began after the announcement.

**Other ways.** The record alone would undo a later delete to which rebuilt stores gave the same number. The time alone would hide [the doubt about an earlier delete](restore-drops-show-for-earlier-delete.md).

**Cost.** For these backups, and only where the numbers are equal, the order rests on the clocks of the store and of the machine that made the backup. Version 0.4.0 went by the record alone.

**Test.** `TraceStoresIT.aBackupWithoutIntentsKnowsTheDeletesThatItHoldsAndNoLaterOne`.
