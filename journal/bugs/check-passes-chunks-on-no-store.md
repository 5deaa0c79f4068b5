# The checker passed a run whose traces were on no store

**Found by** an independent model tester of the nodes and the checker.

**How it showed.** Two stores were paused for 0.1 s early in a run. With their read-backs removed and the third store empty, `lumen check` said that every promise held.

**Cause.** A store's file could be missing if `run.txt` listed any fault on it, at any time, and each missing file then excused one copy. The runner leaves out the file of a running store that it cannot read, so a real run could pass this way too.

**Fix.** A file may be missing only if its store was down, paused or cut off when the last viewer left. Otherwise the record is incomplete, and the status is 2. `run.txt` has no time for the end, so this is asked after all players are read.

**Cost.** A run that ends with one store down and another that cannot catch up without it is now incomplete, where it was excused.

**Test.** `MissingEvidenceTest.refusesAnUnreadStoreThatRanAtTheEnd`.
