# With one store hung, a viewer's delete waits 10 s for every show

**Found by** an independent model tester of the trace stores, before the release.

**How it showed.** With chunks in two groups, 8 shows and one paused store, `traces delete --viewer` took 83 s.

**Cause.** The [count of chunks](delete-counts-restored-twice.md) began a new read for each show, and each waited for the hung store.

**Fix.** A store that has failed one of these reads is the spare of the later ones.

**Cost.** The delete still waits 10 s once.

**Test.** `MergedReadTest.aCountOverManyShowsWaitsForAHungStoreOnce`.
