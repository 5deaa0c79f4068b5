# A test of two publishes failed on starved cores

**Found by** a run of `OddBucketIT` on three cores beside 24 busy loops.

**How it showed.** `twoPublishesOfOneShowFromOneMachineBothSucceed` never saw the second publish wait for the first.

**Cause.** The test held only the first attempt to upload the catalog. A publisher tries again after 10 s without an answer, so the first publish ended while the second was still starting. The product was right.

**Fix.** The test holds every attempt.
