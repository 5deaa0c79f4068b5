# A show that returns unannounced can stay unknown

**Found by** an independent model tester, with MinIO.

**How it showed.** An unpublished show was published again to a bucket, from a machine that had no operator's credential or reached no node. After `publish` had exited with 0, players with earlier tickets heard "unknown show" for up to 5 s.

**Cause.** Such a publisher [cannot tell the sites](sites-hear-late-of-a-return.md). An origin [reads the bucket's news](republished-show-is-unknown.md), or lists its folder, every 2 s, and a site asks the origins every 2 s. Until then both refuse by the rules that they hold.

**First fix.** If the storage has a mark of the show's unpublishing and no origin can be told, `publish` waits 8 s before it ends, which is twice those two rounds.

**Its cost.** Those 8 s, also if the origins are down, and one more listing of the marks for each publish.

**What was left.** The wait proved nothing. While the origins cannot read the new copy, or a site hears of it from nobody, the show was still called unpublished.

**Not tried.** A site could ask an origin, and that its storage, before each refusal, and neither would refuse without an answer. Every holder of a dead ticket could then cause reads of the bucket, so those would need a limit.

**Fix.** Publishing is a commit in [the control log](../catalogue-in-the-log.md), which needs no origin to read the copy, and `publish` waits for the running sites to have a return. The 8 s are gone. A publisher that reaches no node says that the show is not on sale yet, and one whose log does not answer exits with 3.

**Test.** `OddBucketIT.anOriginThatCannotReadAShowThatHasReturnedDoesNotCallItUnpublished` and `aPublisherThatReachesNoNodeDoesNotClaimThatTheShowIsOnSale`.
