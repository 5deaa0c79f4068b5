# A slow viewer stalls behind a proxy

**Found by** an independent model tester of the viewer's page.

**How it showed.** A show of a quarter of the usual size played over a steady 0.9 Mbps, three times its base layer. Directly it never stalled. Through nginx it did.

**Cause.** The link let 16 kB through at once after a rest, so the player timed short bursts at gigabits. The edge checks that figure against TCP, but its TCP ended at the proxy, which takes everything. The check on the player's count of received bytes allowed a round trip's worth *at the reported rate*, which was megabytes. So seconds of sharp tiles queued in front of the base layer.

**Fix.** On a near path, `ReportWindow` lets sharp tiles go only while what is sent and not reported is under 1.5 s of the rate at which that count has lately risen. A fast link opens it threefold with each bid.

**Wrong guess.** The first form held the base layer back too. On loopback, where every path is near, a full site then sent 9.57 to 9.58 Gbps in place of 9.67 to 9.68, and scored 36.15 to 36.20 dB against 36.21 to 36.23, in three alternating runs each.

**Not chosen.** To cap the path's rate by the same figure would slow every turn of the head on a fast link, since a viewer's mean rate is a tenth of its peak. To mend the player's meter would leave players of earlier releases stalling.

**Test.** `ViewerPathTest.behindAProxyALinkIsKeptBusyAndItsQueueShort`. On real processes through nginx and a shaped link, the viewer stalled for 0 of 25 s, in one run.
