# A title of 64 hex digits deletes nothing

**Found by** an independent model tester of the trace stores.

**How it showed.** The delete exited with 0, and all chunks stayed.

**Cause.** The command took any 64 hex digits for an id.

**Fix.** It does so only if the stores hold that id, or no show has that title.

**Cost.** Deleting an id with no chunks waits for origins that do not answer.

**Test.** `TraceStoresIT.aWholeShowGoesByItsTitleAfterItIsUnpublishedAndNobodyIsBanned`.
