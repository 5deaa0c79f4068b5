# Just after a cut, both sides of a site give the same free places away

**Found by** a reading of [the fix that holds places by name](places-known-only-by-number.md).

**How it shows.** In virtual time, with 20 newcomers a second, a site with a capacity of 80 welcomes 82 or 83. Every promise held in those three runs.

**Cause.** Until its lease ends, a machine cannot know that it is the one that is cut off. The other side never hears of those whom it admits meanwhile.

**Attempt.** No machine took a newcomer for 2.4 s after a sibling fell silent. All three runs then ended at 80. But every crash or pause of a machine then turns the whole site's newcomers away, and the effect on their start times is not measured, so it was not kept. It also leaves the 300 ms before a silence is noticed. To close those, each welcome would have to wait until the siblings have acknowledged the place, which is untried.

**Fixed** in 0.7.0 by [fixed shares](../fixed-shares.md). Each machine owns its part of the places, so no counter is shared.

**Test.** `WholeSiteStoriesTest.machinesThatAreJustPartedDoNotBothGiveTheFreePlacesAway`, unchanged.
