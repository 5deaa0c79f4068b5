# A second `upgrade finish` forgets the doubts of the first

**Found by** a tester of the control plane, on real processes.

**How it showed.** The first run named a delete that the stores lacked, and exited with 3. The second succeeded, and nothing named that delete again.

**Cause.** The doubts were only printed, after the import had been committed.

**Fix.** They are committed first, as lost changes, so `status` repeats them until the operator dismisses them.

**Test.** `DeletesImportTest`.
