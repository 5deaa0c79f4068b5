# A base layer can be late that a slow link could just have carried (open)

**Found by** the project's own [measurements of slow starts](../slow-start.md#the-measured-boundary) and [runs on recorded LTE links](../real-paths.md).

**How it shows.** At 1.6 Mbps and a round trip of 200 ms, a start 0.78 to 0.82 s into a segment is late by up to 40 ms. On fading links, three real runs had 18, 7 and 4 such base layers. Those have not been shown again, and the simulator does not show them.

**Cause.** For the start, mostly the wait for the site's next tick. No fix has been tried.

**Test.** `SlowStartTest.aStartThatTheLinkJustAllowsIsInTime`, which is expected to fail.
