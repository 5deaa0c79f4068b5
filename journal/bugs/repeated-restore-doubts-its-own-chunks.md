# A repeated restore took its own chunks for those of a deleted show

**Found by** an independent model tester of [an earlier fix](trace-restore-passes-deleted-show-in-restored-stores.md).

**How it showed.** The stores ran on older copies that had never held a show. A backup knew a delete of it, and had later chunks. Its restore exited with 0, but the repeat exited with 3 and advised deleting the show's traces.

**Cause.** In stores on older copies, a restore doubts every chunk of a deleted show. The first run found none, and left no note of that.

**Fix.** It notes in the stores that the question is settled, before it sends any chunk.

**Cost.** One note for each such delete.

**Test.** `RestoredFoldersTest.aRepeatedRestoreDoesNotDoubtItsOwnChunks` failed before the fix.
