# A rebuild of the log erases traces that were saved after a lost delete

**Found by** an independent model tester of restores, on real processes.

**How it showed.** The cluster was put back to before a show's delete, while one site was off, and viewers saved more. `status` asked for `control rebuild`, which took that site's copy. The stores then erased the new chunks, and nothing said so.

**Cause.** That copy had the lost delete, which took every lower generation, and the restored log had saved in one of those.

**Fix.** Each rebuild opens a random generation for every show, and a delete [names what it erases](../named-erasures.md). Whichever copy is chosen, it cannot name what the other branch has saved since they parted.

**Cost.** After a rebuild, each open connection's next upload hears retry once. A store must hear the rebuilt log before it takes uploads with a peer that has. A chunk that is uploaded or restored again after a rebuild is stored a second time, and exported once.

**Test.** `RandomBranchesTest`, `ErasuresTest.eachRebuildAndTheGateOpenAGenerationAndARebuildBeforeTheGateDoesNot`.
