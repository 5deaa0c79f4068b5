# Another cluster's backup erases and bans a viewer

**Found by** an independent model tester of the operator's tools.

**How it showed.** The other cluster had deleted a viewer of the same name. The restore erased the five chunks here, and exited with 0.

**Cause.** A restore sent all the backup's deletes to the stores unasked.

**Fix.** A delete that neither the stores nor this machine's log know, and under which the stores hold chunks, is left out and named, with exit 3. Chunks that a logged delete erases are counted in the output.

**Other ways and wrong guesses.** Nothing tells the two cases apart: rebuilt stores may have new keys, and a second cluster may have copied ones.

**Cost.** One count for each delete that the stores lack. If it is the same viewer, the operator must run the delete.

**Test.** `TraceStoresIT.aRestoreIntoOtherStoresDecidesNothingThatItCannotKnow`.
