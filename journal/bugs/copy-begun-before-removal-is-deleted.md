# An origin that had missed an unpublishing deleted a new copy as it arrived

**Found by** the model that fixed [a like bug](copied-show-is-half-deleted.md), by reading.

**How it showed.** A show was unpublished while an origin was down. Somebody began to copy a new copy to it, and it started before the stamp had come. It deleted the files so far, and the show never became whole.

**Cause.** An origin waited for a stamp only once it had carried out the unpublishing.

**Fix.** It always waits, unless the command itself reaches it.

**Test.** `UnseenCopyTest.aCopyThatBeganToArriveWhileItsOriginWasDownStays`.
