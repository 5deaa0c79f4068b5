# Restoring an older backup makes the next restore doubt a show

**Found by** an independent model tester of the operator's tools.

**How it showed.** A show's traces were deleted between two backups. The stores were rebuilt from the second, and a third was made. After another loss, the first was restored and then the third. That left out the show's later chunks and exited with 3, although the third alone restored them.

**Cause.** The third backup had the delete's record without its intent. The first restore [put the intent into the stores](logged-delete-drops-later-backup.md), where it looked like that of another delete with the same generation.

**Fix.** If the stores hold only the record of a delete, its intents are judged as those are that a site or the log remembers.

**Rejected.** Trusting the time of every intent: a wrong clock could then undo a delete that these stores have made themselves.

**Cost.** None.

**Test.** `DeletedShowsTest.anIntentThatARestoreBroughtBackCastsNoDoubtOnABackupThatHasItsDelete`.
