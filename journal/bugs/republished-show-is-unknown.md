# Good tickets heard "unknown show" for a minute after a show was published again

**Found by.** An independent model tester of the shows.

**How it showed.** The show was published to a bucket from a machine with no operator's credential, so nothing told the origins. They list a bucket once a minute.

**Cause.** Only a listing noticed a return.

**Fix.** An upload ends by rewriting `.unpublished/news`. While any show is unpublished, each origin reads that file every 2 s, and reads the stamps when it has changed.

**Cost.** One more read of the bucket every 2 s for each origin.

**Test.** `OddBucketIT.originsSoonNoticeAShowThatReturnsUnannounced`.
