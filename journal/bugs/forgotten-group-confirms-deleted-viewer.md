# A removed group that is put back says saved to a deleted viewer

**Found by** an independent model tester of the trace stores, by reading. It is shown on the stores' logic, and not on real processes.

**How it showed.** A group was forgotten, a viewer was deleted, and the group was started again with its old folders. It confirmed that viewer's chunks until it had heard from another group.

**Cause.** Only a disk that began empty waited for the other groups' deletes.

**Fix.** After a start, a store votes only once a peer does, or once it has copied the deletes of two stores of another group, if it knows one. If it learns that it was forgotten, it enrols anew.

**A first version** took the word of a new group, which may have no deletes yet, and did not wait if every group that it knew had been replaced. Now a group gives no such answer until it has joined, and any other group will do. A group that [was never stopped](running-forgotten-group-says-saved.md) is a bug of its own.

**Rejected.** Waiting only after a long stop: a group can be removed and put back within five minutes.

**Cost.** If all three stores of a group restart while no other group has two stores up, they save nothing until one has.

**Test.** `GroupChangesTest.aForgottenGroupThatIsPutBackFirstCopiesTheDeletesThatItMissed`, and the two tests that begin with `aGroupThatIsPutBack`.
