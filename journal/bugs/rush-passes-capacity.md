# A rush took a site of several machines past its `capacity`

**Found by** the model that [first mended such rushes](failover-overfills-machines.md), which left a twentieth of leeway, and once saw 40 viewers at a site for 20.

**How it showed.** In six simulated rushes at 2 to 16 machines, a site for 80 held 81 to 84 newcomers beside a neighbor with room.

**Cause.** Each machine could take its part of the free places and the leeway too. Without the leeway, the last viewers at an ordinary pace were refused though there was room.

**Fix.** A newcomer beyond the machine's part is neither refused nor welcomed for two ticks. By then the machine has heard what its siblings took, and refuses the viewer only if the site is over its capacity. The leeway is gone.

**A first try** waited four ticks. More viewers then came during the wait, and all machines turned theirs away at once: a rush of 1,000 a second left 58 of 80 places taken. That still happens to a lesser degree, and later viewers take those places.

**The 40 were a wrong guess.** With two clusters on three cores, the site of three machines held 39. But a site of one machine peaked at 41 in the same conditions. The players' records showed why: the site refused them as newcomers, their dial to the neighbor took over a second, and at their deadline they asked again as a last resort. A site [admits those](../viewers-claims.md) past its capacity on purpose, since they would otherwise start late.

That reading did show that each machine took as many such viewers as the whole site should, and counted its siblings' room as a neighbor's. The machines now share that bound.

**Cost.** The last few newcomers of a nearly full site are welcomed up to 50 ms later.

**Tests.** `WholeSiteStoriesTest.aRushAtAllMachinesFillsTheSiteToItsCapacityAndNoFurther`, and `SiblingsViewersTest.inARushAMachineWelcomesOnlyItsPartUntilItHasHeardWhatTheOtherTook` and `theMachinesShareOneBoundOnViewersTakenOnTheirWord`.
