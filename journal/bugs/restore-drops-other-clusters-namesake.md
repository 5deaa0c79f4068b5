# A restore drops another cluster's viewer whose name was deleted here

**Found by** an independent model tester of restores, on real processes.

**How it showed.** With `--viewers other`, the restore left out the chunks of a viewer who only shared a deleted viewer's name. It named nobody, and exited with 0.

**Cause.** The restore asked whose names they were only for the backup's deletes. It counted every chunk that the stores refused as rightly deleted.

**Fix.** Unless the viewers are known to be the same, it names each one whose chunks only a delete here keeps out, and exits with 3. The chunks stay out, since a ban is final.

**Cost.** A restore into a cluster with new keys needs `--viewers same` to exit with 0 if viewers were deleted after the backup.

**Test.** `UncertainErasTest.aNameThatWasDeletedHereIsNamedUnlessItIsKnownToBeTheSameViewers`.
