# Two backups that are restored in order keep a deleted show

**Found by** an independent model tester of the operator's tools.

**How it showed.** The older backup put a show's chunks into a new cluster. The newer one knew their delete, left them, and exited with 0.

**Cause.** A restore carries a show's delete as a record that erases nothing, since the stores may have saved newer chunks.

**Fix.** If the stores hold chunks of a show whose delete only the backup knows, the restore says so and exits with 3. It cannot know which chunks are older than the delete.

**Cost.** The operator must decide, also for [a viewer](restore-erases-own-viewers.md), whose chunks the newer backup used to erase.

**Test.** `TraceStoresIT.aRestoreIntoOtherStoresDecidesNothingThatItCannotKnow`.
