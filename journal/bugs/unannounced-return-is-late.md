# A show that returns unannounced stays unknown for a few seconds

**Open.** **Found by** an independent model tester, with MinIO.

**How it shows.** An unpublished show is published again to a bucket, from a machine that has no operator's credential or reaches no node. After `publish` has exited with 0, players with earlier tickets hear "unknown show". The tester saw that for up to 5 s.

**Cause.** Such a publisher [cannot tell the sites](sites-hear-late-of-a-return.md). An origin [reads the bucket's news](republished-show-is-unknown.md) every 2 s, and a site asks the origins every 2 s. Until then both refuse by the rules that they hold.

**Not tried.** A site could ask an origin, and that the bucket, before each refusal. Every holder of a dead ticket could then cause reads of the bucket, so those would need a limit.

**What to do.** Publish with the operator's credential, or start the player again.

**Test.** `OddBucketIT.originsServeSuchAShowAtOnce` is marked as a known bug. It shows the origin's part of the delay.
