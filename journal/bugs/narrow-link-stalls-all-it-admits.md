# A very narrow site stalled everybody whom it admitted

**Found by** an independent model tester, with a browser at a byte scale of 0.05 and `link_mbps: 3.3`.

**How it showed.** A sweep in virtual time found two bands. At a byte scale of 0.01, links of 28 to 62 kB/s missed nearly every deadline. At 0.05, so did some of 23 to 40 kB/s.

**Cause.** There were two. A segment's head cannot be cut, and could overdraw a tick only if it was larger than a whole one. But up to half of a tick repays overhead, so a head between those sizes never left. Also, admission counted five bursts a second for each viewer, where such a link has one in every tick. Those take 7.8 kB/s.

**Fix.** A head that is larger than half a tick may overdraw it. Admission keeps those 7.8 kB/s free where they are more than its tenth of the link.

**Cost.** A machine with less than 0.7 Mbps on the wire admits fewer viewers: 3 in place of 5 on the narrowest link, at a byte scale of 0.01.

**Tests.** `NarrowLinkTest`.
