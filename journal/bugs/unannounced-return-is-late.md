# A show that returns unannounced can stay unknown

**Open** in part. **Found by** an independent model tester, with MinIO.

**How it showed.** An unpublished show was published again to a bucket, from a machine that had no operator's credential or reached no node. After `publish` had exited with 0, players with earlier tickets heard "unknown show" for up to 5 s.

**Cause.** Such a publisher [cannot tell the sites](sites-hear-late-of-a-return.md). An origin [reads the bucket's news](republished-show-is-unknown.md), or lists its folder, every 2 s, and a site asks the origins every 2 s. Until then both refuse by the rules that they hold.

**Fix.** If the storage has a mark of the show's unpublishing and no origin can be told, `publish` waits 8 s before it ends, which is twice those two rounds.

**Cost.** Those 8 s, also if the origins are down, and one more listing of the marks for each publish.

**What is left.** The wait proves nothing. While the origins cannot read the new copy, or a site hears of it from nobody, the show is still called unpublished.

**Not tried.** A site could ask an origin, and that its storage, before each refusal, and neither would refuse without an answer. Every holder of a dead ticket could then cause reads of the bucket, so those would need a limit.

**Test.** `OddBucketIT.aPublisherThatCanTellNoNodeOfAReturnWaitsForTheirRoundsOfNews`. `anOriginThatCannotReadSuchAShowDoesNotCallItUnpublished` is marked as a known bug.
