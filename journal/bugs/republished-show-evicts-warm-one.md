# A show that is published again evicts a warm one

**Found by** an independent model tester of the operator's tools.

**How it showed.** On a disk for two shows, two were warmed. The second was unpublished, and a third was warmed in its room. When the second was published again, the first fell from 24 MB to 2 MB. Nobody had given `--replace`.

**Cause,** by reading. The second show's order comes back with it, and `WarmPlan` ranks it as warm by its note in `WarmedShows`, though none of it is on disk.

**Fix.** A note says only that a show was warm once. A show that is not whole now ranks below every warm one that is, so a refill never evicts. [Ranking by viewings](replace-evicts-watched-show.md) had begun that, but not for a show that was ordered with `--replace`, or after any order that had it. The order that came back is listed as having no room.

**Other ways.** With no exception, a show that lost one file would fall to the older, unmet `--replace` that it had overruled. So it keeps its lead while such an order stands. Counting a show as warm while half of it is on disk would bring back one that was only partly displaced.

**Test.** `WarmPlanTest.aShowThatWasWarmOnceDisplacesNoneThatIsWarmNow` and `aShowThatLosesAPartKeepsItsRoomFromAnOrderThatItReplaced`.
