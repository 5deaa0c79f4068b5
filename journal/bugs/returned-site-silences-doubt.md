# A site that knows a show's delete silences a restore's question

**Found by** an independent model tester of the trace stores.

**How it showed.** An older backup was restored while the site was away. The newer one, restored with the site up, said nothing of the deleted chunks that had returned.

**Cause.** A delete that [a site remembered](restore-undoes-unlogged-show-delete.md) counted as one that every earlier restore had known.

**Fix.** Only the stores and the log count so.

**Test.** `TraceStoresIT.aRestoreNamesAShowThatCameBackWhileTheSitesWereAway`.
