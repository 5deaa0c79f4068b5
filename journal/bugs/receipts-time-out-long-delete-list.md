# With many old deletes, each new one made `viewings` fail

**Found by** an independent model tester of [an earlier fix](restored-stores-undo-delete.md).

**How it showed.** The stores held 200,000 deletes. After another, the first page of their list took 3.2 s, against 0.8 s in 0.6.0. Sites wait 2 s, so `viewings` exited with 3 in 8 of 10 tries.

**Cause.** After each change, every request built the whole list again, which now has a receipt for each delete.

**Fix.** A store adds only the new deletes to its last list, and one request does that for all.

**Cost.** A store keeps one more set of its deletes in memory. The first list after its start still takes as long, so a site may have to ask again.

**Test.** `DeletesListingTest.aNewDeleteHashesNoOldNameAgain` fails if the list is built anew.
