# A delete succeeds although a restore could undo it

**Found by** an independent model tester.

**How it showed.** With a log of deletes that could not be written, the command warned and exited with 0.

**Cause.** The log was taken for optional, but it is all that a restore onto empty stores knows.

**Fix.** The delete is still carried out, and the command exits with 3 and asks for a repeat.

**Cost.** A machine that deletes needs to write to `keys/operator/deletes`.

**Test.** `TraceStoresIT.aRestoreIntoOtherStoresDecidesNothingThatItCannotKnow`.
