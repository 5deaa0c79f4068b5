# What was played during a dropout was not counted

**Found by** an independent model tester of the storefront.

**How it showed.** After 9 s without a link, a song that was heard in full had no play.

**Cause.** Only bids showed the parts, and a player with no link sends none.

**Fix.** Each report names all parts so far. See [the decision](../played-parts.md).

**Cost.** One new message each way, for players that name `parts`. A report grows by 10 bytes and 8 a part. A player of 0.7.0 still loses such seconds.

**Test.** `RandomPlaysTest.aRecordHasExactlyTheSecondsThatWereDrawnAndOneStart`.
