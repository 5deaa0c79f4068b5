# A restarted origin let a publisher in while its deletes could still arrive

**Found by** the model that fixed other bugs of shows, by reading.

**How it showed.** In a test, a delete got no answer and its origin restarted. A publisher was let in at once, though the store could yet carry out that delete on the new copy.

**Cause.** An origin took down the flags of its last run as it started. A request can outlive its process, in a proxy or in the store.

**Fix.** Those flags stay for 15 minutes, as after any delete that got no answer.

**Cost.** If an origin stops in the middle of a delete, that show cannot be published until it has run for 15 minutes.

**Test.** `BucketRemovalIT.aDeleteThatGotNoAnswerHoldsPublishersOffThoughItsOriginRestarts`, which used to expect the early end.
