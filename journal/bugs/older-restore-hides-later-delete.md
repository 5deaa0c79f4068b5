# Restoring an older backup makes the next restore undo a delete

**Found by** an independent model tester of the trace stores.

**How it showed.** Rebuilt stores deleted a show in the same generation as before. Two backups were then restored in order, and the deleted chunks returned.

**Cause.** The first restore [gave the stores the old intent](logged-delete-drops-later-backup.md), and one intent that the backup knew was enough to count the delete as known.

**Fix.** One later intent that it does not know is enough to count it as unknown.

**Test.** `DeletedShowsTest.anIntentThatARestoreBroughtBackDoesNotHideTheStoresOwn`.
