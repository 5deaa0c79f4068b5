# Players stall on a slow link that delivers in batches, with no fault

**Found by** an independent model reviewer, who read the code and then showed it with real players.

**How it showed.** Twelve Java players each had a steady link of 1.8 Mbps, for a base layer of 1.3. The links handed their packets over every 102 ms, as Wi-Fi does to save power. With two sites about half of the players stalled in mid-play, and with one site none did.

**The cause.** Two TLS records of a burst that arrive in one batch are timed at up to 2 Gbps. By that rate the link seemed to carry two copies of the base layer. So the player asked a second site, and kept it until its buffer was safe. With each site on half of the link, it never was. Nothing compared the rate with what arrived in a second.

**The fix.** `Deadline.needsSecondCopy` now decides both the asking and the keeping. After the first 3 s it takes a missing segment that would be late at the pace of the last second, copies included. Otherwise a hedge ends with one whole segment. [Judging by progress](../judging-by-progress.md) has the options and their numbers.

With the same real players, none of 24 stalled in mid-play. Two waited for under 0.1 s in their first 6 s, which is [still open](batched-slow-link-stalls-early.md).

**What it costs.** In mid-play, a site that keeps pace is not doubled, however little is in hand. If it then fails, the next site is asked a round trip and 250 ms later. No format changes.

**Tests.** `BatchedLinkTest.aSlowOneThatAllowsTheBaseLayerNeverStallsBetweenTwoSites` and `DeadlineTest.aLinkThatLooksFastGetsASecondCopyOnlyIfOneIsTooSlow`.
