# A paused origin deleted part of a show that had been published again

**Found by.** An independent model tester of the shows.

**How it showed.** An origin was paused for a minute while it deleted a show from a bucket. The show was published again with status 0, and the origin then went on and deleted part of the new copy.

**Cause.** A publisher waited 45 s for the origin's flag, and then deleted the flag. That an origin is silent does not prove that it has stopped.

**Fix.** A flag names its origin, and only that origin lowers it: when its batch has ended, or when it next starts. A publisher that finds a flag still up after 45 s fails with status 3, and names the origin and the flag.

**Other ways.** None was built. A delete on condition of the ETag is no fence, since the new copy has the same bytes. A look at the clock before each delete leaves a gap between the look and the request.

**Cost.** A show cannot be published again while an origin that died in the middle of deleting it stays down, unless the operator deletes the flag. The same goes for a flag that version 0.4.0 left, which names nobody. A bucket that is full takes no flag, so the batches that make room in it have none.

**Test.** `BucketRemovalIT.aPublisherDoesNotOutwaitAnOriginThatIsHeldUp`.
