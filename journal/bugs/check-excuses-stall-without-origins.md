# The checker excused every stall while the origins were down

**Found by** a model's review of the project's history. The excuse had once hidden a real fault: [everybody stalled](../cold-start-and-sources.md#the-rest-of-the-base-layer) 30 s after both origins were lost.

**Cause.** The excuse did not ask whether the viewer's site needed an origin.

**Fix.** `OriginOutages` counts the stall as a violation if the viewer was at a healthy site that had sent that base layer before, or had had the time to copy the whole show at two thirds of its stated rate. Both show in the players' records, so the site is not asked what it held.

**Wrong guess.** The first version counted the moment after an origin's return as time to copy, which turned the 3 s of recovery into a violation for a short show. An existing test caught it.

**A false alarm.** An independent model tester of the fix showed that a site copies only ahead of its playheads, and shares the rate among its shows. So the time now counts from the stalled viewer's own start or seek at that site, and for all shows there.

**Limit.** The checker does not know the size of a site's disk, so a site with too small a one gets no excuse either. A site that had copied only a part of a long show, with the stalled segment in it, is still excused.

**Test.** `OriginOutageTest`.
