# A start at the end of a GOP is late on a slow link

**Found by** the measurements that chose [the base layer's GOPs](../base-gops.md#how-long-a-gop).

**How it shows.** On a link of under 3 Mbps, a viewer who starts or seeks near the end of a film's GOP could stall once, for a few tenths of a second. Of 200 simulated viewers with 1.6 to 3 Mbps, at scattered places, one or two did with GOPs of about 250 kB at the old quality, and none with those of two films at the next, lower one. With a key frame in every second, none did.

**Cause.** That viewer needed the whole GOP, of up to 300 kB, and then the next key segment, within little more than the 2 s of a start. At 1.6 Mbps those 450 kB took 2.4 s.

**Fix.** A GOP takes at most 170 kB with its sound, so the two take under 340 kB. [The smaller base layer](../half-the-link.md) lets most films keep GOPs of 4 s within that. A show that was made with the larger GOPs keeps them until its film is published again, and so does one whose publisher asks for a base layer that cannot fit.

**Not tried.** The player could begin at the GOP's start, up to 3 s early, or the site could leave out the sound and the unreferenced frames of the past. The second needs a proof for a part of a base layer.

**Tests.** `SimulatedGopsTest.aStartAtTheEndOfTheLargestGopThatPublishMakesIsInTimeOnTheSlowestLink`, and `BaseGopsDecodingTest.aWildSecondOfAStillFilmDoesNotMakeItsGopTooLargeForAStart` for the limit.
