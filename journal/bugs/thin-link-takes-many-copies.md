# A viewer on a thin link stalled for long after a failover

**Found by** simulating 300 viewers on links of 2.2 to 3.2 Mbps, who join over 16 s while their region of five sites is down from 3 to 15 s. With refuges everybody had a site, and yet 201 deadlines were missed. One viewer stalled until the run ended.

**Cause.** A player takes a second copy of the base layer at its last chance, if that costs the link less time than a round trip and 250 ms. On a thin link the round trip is mostly the wait behind the first copy, so it reached its cap of 200 ms, and 2.7 Mbps counted as fast.
The second copy then held up the playing site's next segment, which made that site look late. The player asked a third, and ended with five sites that each sent every segment.

**Fix.** The round trip is left out, so a link carries two copies from 4.8 Mbps on.

The figures are missed deadlines, in one run each. Each row after the second includes the fix.

| Option | 1.7 to 2.2 Mbps | 2.2 to 3.2 Mbps | 3.2 to 6 Mbps |
|---|---|---|---|
| Before | 39 | 201 | 11 |
| **The fix** | 39 | 1 | 0 |
| No site is late while another sends what is in hand | 44 | 1 | 0 |
| That, and take back asks that have no welcome yet | 42 | 1 | 0 |
| Never ask two sites at once on a link that is known to be thin | 26 | 1 | 0 |
| Hang up on an overdue dial that asks, once another site feeds | 34 | 6 | not run |

To ask one site at a time was not kept. It gains only below 2.2 Mbps, and TCP's slow start makes a newcomer's fast link look thin just when a second ask matters most; that cost was not measured.

**Left.** The one miss is a start 0.99 s into a segment on 2.5 Mbps, whose home came back and answered the first hello with a copy of its own. It is a [fault in the first 2 s](fault-in-first-seconds.md). So were those that were looked at below 2.2 Mbps, where a start has next to no time to spare.

**Test.** `DeadlineTest`.
