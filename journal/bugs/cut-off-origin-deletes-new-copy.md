# An origin that was cut off from the bucket could delete a new copy

**Found by.** A model that read the code.

**How it showed.** It was not run. It follows from the code of [the paused origin](paused-origin-deletes-new-copy.md).

**Cause.** Besides the publisher's timeout, a delete that got no answer counted as not done, though it may reach the store later. The S3 client's own retry could hide it altogether.

**Fix.** A removal's delete is tried again only if the store turned it away. After one that timed out, or got status 504, the flag stays up for 15 minutes, which is how long S3 takes a signed request.

**Cost.** That show cannot be published for those 15 minutes. A restart of the origin ends the wait, so it assumes that no request outlives its process by a restart and a publish.

**Test.** `BucketRemovalIT.aDeleteThatGotNoAnswerHoldsPublishersOffUntilItsOwnOriginSaysOtherwise`.
