# A site takes an outage for a narrow source

**Found by** [one region on separate machines](../peak.md#one-region-with-crowds-apart). Two sites had been cut off from the cluster for 6 s. When they came back, steering sent one of them 400 guests, and up to 9% of all viewers were blurred there for 3 to 6 s.

**Cause.** Answers that the outage had held up counted as late, and their time in flight as the time that a fetch takes. In a small run on one machine, the site's estimate of its sources fell from 900 Mbps to 3, and it called them crowded for 5 s.

**A wrong guess** was that the outage had lowered the show's `StoreLevel`, which rises only every 3 s. It never fell.

**Fix.** While no source is in reach, `FillWindow` forgets its times, and it learns nothing from what was asked before that ended.

**Test.** `NarrowBucketTest.aSiteThatWasCutOffDoesNotTakeThatForANarrowBucket`. Without the fix, two of its seconds lose a level.
