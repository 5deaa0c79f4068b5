# A start at the end of a GOP is late on a slow link (open)

**Found by** the measurements that chose [the base layer's GOPs](../base-gops.md#how-long-a-gop).

**How it shows.** On a link of under 3 Mbps, a viewer who starts or seeks near the end of a film's GOP can stall once, for a few tenths of a second. Of 200 simulated viewers with 1.6 to 3 Mbps, at scattered places, one or two did with GOPs of about 250 kB at the old quality, and none with those of two films at today's. With a key frame in every second, none did.

**Cause.** That viewer needs the whole GOP, of up to 300 kB, and then the next key segment, within little more than the 2 s of a start. At 1.6 Mbps those 450 kB take 2.4 s.

**What could end it.** The player could begin at the GOP's start, up to 3 s early, or the site could leave out the sound and the unreferenced frames of the past. The second needs a proof for a part of a base layer. Neither was tried.

**Test.** `SimulatedGopsTest.aStartAtAGopsEndIsInTimeOnTheSlowestLink`, which is expected to fail.
