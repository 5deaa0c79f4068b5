# A restore leaves out a show for a delete that came earlier

**Found by** an independent model tester of the operator's tools.

**How it showed.** A trial's traces were deleted in a new cluster. A later backup of the old cluster then lost that whole show in the restore, with exit 0.

**Cause.** Any delete that a backup did not know was taken to have come after it.

**Fix.** If the delete's announcement is older than the backup, the show is still left out, but the restore explains and exits with 3. `--despite-delete` restores it.

**Other ways and wrong guesses.** Restoring the show by the two times alone would let a wrong clock undo a delete.

**Cost.** None.

**Test.** `TraceStoresIT.aRestoreIntoOtherStoresDecidesNothingThatItCannotKnow`.
