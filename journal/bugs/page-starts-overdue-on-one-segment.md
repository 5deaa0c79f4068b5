# The page began an overdue start with one segment

**Found by** a model that compared the two players, by reading. It was shown on the page's playhead, and not against a real site.

**Cause.** At a site that is short of CPU, the Java player's [overdue start waits for its second segment](short-of-cpu-stalls-admitted.md), so that it does not play for a moment and stall. The page was thought to do so already, since it waits for a second of media. At a whole second, which is where a show begins, that is one segment.

**Fix.** The page has the same rule.

**Cost.** Such a start is later by the time that one more segment takes.

**Test.** `StrainedSitesTest.anOverdueStartWaitsForItsSecondSegment`.
