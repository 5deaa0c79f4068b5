# Until `upgrade finish`, a lost delete can erase later traces

**Found by** an independent model tester of restores. It was [fixed for clusters that have finished the upgrade](old-store-folder-erases-later-traces.md). It is open.

**How it shows.** A show's traces are deleted under 0.7, the cluster is put back to before that, and viewers save more. Before `upgrade finish`, one store starts on a copy of its folder that has the delete. Its peers then erase the chunks that were saved since.

**Cause.** While a node may go back to 0.7, the stores behave as that release does. They take deletes from each other, and a delete takes every lower generation. [Named erasures](../named-erasures.md) wait for the new format.

**Test.** `LostBranchTest.norDoesItBeforeTheUpgradeIsFinished`, which is marked as a known bug.
