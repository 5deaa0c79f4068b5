# A restore always fails while a group is sealed

**Found by** an independent model tester of restores, on real processes.

**How it showed.** Three restores in a row exited with 3 and said to run them again, and a part of the backup stayed out.

**Cause.** The restore spread viewers over all groups, and a sealed one answers retry.

**Fix.** It spreads them over the open groups, as sites do.

**Cost.** None.

**Test.** `SealedGroupTest`.
