# A store that was paused during a show's delete made a restore drop later chunks

**Found by** an independent model tester.

**How it showed.** One store was paused during a show's delete, and woke after a later backup. A restore of that backup into empty stores exited with 0, left the show out, and said that it was deleted after the backup.

**Cause.** The store found the delete and its intent waiting, and took the delete first. It wrote an intent of its own with the present time, which a restore takes for a second delete.

**Fix.** The delete carries the command's time, so such a store writes the very intent that the others have.

**Cost.** One more parameter. Stores and commands of 0.6.0 still have the bug, and an intent that was written wrongly stays. `--despite-delete` restores such a show.

**Test.** `LateShowDeleteTest` failed before the fix.
