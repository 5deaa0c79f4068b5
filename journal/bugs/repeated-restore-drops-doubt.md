# A repeated restore forgets its doubt about a deleted show

**Found by** an independent model tester of the trace stores, by reading.

**How it showed.** A restore found chunks of a show that its backup [knows as deleted](backups-in-order-keep-deleted-show.md), and exited with 3. Run again, it exited with 0, and the chunks were still there.

**Cause.** It asked only about deletes that were new to the stores, and the first run had given them this one.

**Fix.** The stores keep the question as a note, a `RestoreNote`, until the show is deleted again or `--despite-delete` answers it.

**Rejected.** Holding the delete's record back while the question is open: an older backup would then restore the deleted chunks without a word.

**Test.** `TraceStoresIT.aRestoreIntoOtherStoresDecidesNothingThatItCannotKnow`.
