# A warming beside full sites stands still for most of the time

**Found by** the campaign's plan `upkeep`, in which `warm` took 29.3 and 32.7 s, and may take 17. A crash of the site at 17 s is in both figures. With no crash it took 22 s.

**How it showed.** The warming moved in bursts, with halts of 3 s between them. Of 235 MB, the other sites sent 3, and an origin with room to spare sent the rest.

**Cause.** A warming asks the segments' owners first. A full owner gives it 1% of its link, and refuses the rest. After 3 s the fetch leaves for the origins, and later ones go round that owner for a pause that began at 0.5 s and doubled. That suits viewers' fetches, which come one by one. But all sixteen segments of a warming wait together, so each end of a pause stopped it for 3 s more.

**Fix.** A warming's wait in vain earns the longest pause, 16 s, at once. A long warming reached that pause before too, so only its first half minute changes. As before, nothing goes round an owner unless the origins have room.

| Three simulated sites at 90%, three seeds | Before | After |
|---|---|---|
| The warming of 135 segments | 5.0 to 11.7 s | 4.5 to 5.1 s |
| Copies that the origins sent | 1.37 to 1.38 | the same |

**Not tried.** To leave a refusing owner at once. Idle owners refuse too when a whole fleet is warmed, and each site would then fetch its own copy.

**Wrong guess.** [An earlier failure](warm-gives-up-on-restart.md) of this plan was put down to a lack of CPU.

**Test.** `FeedingSitesTest.aWarmingWaitsOnlyOnceForOwnersWhoseViewersFillTheirLinks`.
