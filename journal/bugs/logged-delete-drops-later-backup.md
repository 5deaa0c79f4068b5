# A restore leaves out a show for a delete that came before the backup

**Found by** an independent model tester of the core.

**How it showed.** A trial's traces were deleted, and the stores' folders emptied. A later backup of another cluster was then restored without that show, with exit 0.

**Cause.** The [earlier fix](restore-drops-show-for-earlier-delete.md) read a delete's time from the stores. The log of deletes had no times.

**Fix.** The log and the sites keep each delete's intent, so the restore names the show and exits with 3. A delete by version 0.4.0 [has no time](old-delete-drops-later-backup.md).

**Test.** `TraceStoresIT.theLogAloneDoesNotDropAShowForAnEarlierOrAForeignDelete`.
