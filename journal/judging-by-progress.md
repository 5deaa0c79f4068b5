# When a second site should send too

**Problem.** The player took a second site's copy of the base layer whenever its link seemed to have room, and judged that by timing single bursts. A slow link that delivers in batches [passes that test](bugs/second-site-halves-batched-slow-link.md), and about half of such viewers stalled.

**Decision.** One predicate, `Deadline.needsSecondCopy`, decides both asking and keeping. Fast bursts are still necessary. After the first 3 s, the missing segment must also be late at the pace of the last second. Otherwise a hedge ends with one whole segment.

## Showing it in the simulator

Batches alone did not show the fault. It took four tries.

| Model | What it gave |
|---|---|
| Batches on the fluid path | Every player stalled, old or new. With no TCP to ask, the site believed the reported gigabits |
| The same behind a proxy | Old and new were nearly alike |
| Packets, with one queue for all of a viewer's sites | Near viewers starved, since the model of BBR had no room for batched acknowledgements. With that room, old and new were nearly alike again |
| The same, with messages arriving in whole TLS records | The old player keeps two sites, as the real one does |

Until then each simulated connection had the viewer's link to itself whenever it was played by packets, so a second copy was free. That is still so on links without batches, whose results were to stay as they are. It flatters hedging on lossy and fading links.

## Options

*Late starts* counts 18 plays: six draws each of the schedules 2,006,374, 4,009,728 and 6,008,420. *Missed* counts deadlines of 24 viewers each at 1.8, 2 and 2.2 Mbps with batches.

| Option | Late starts | Missed |
|---|---|---|
| The old player | 1 | 66 |
| Never two copies while a site feeds | 9 | 3 |
| Ask as before, and end every hedge after a segment | 6 | 17 |
| Two copies only while the last second brought under a segment | 7 | 8 |
| Ask by that rule, and keep as before | 2 | 56 |
| Ask by that rule, and keep for 1.25 s | 4 | 17 |
| Trust bursts for 2 s, then never two copies | 3 | 1 |
| Trust bursts for 3 s, then go by the predicted arrival (chosen) | 1 | 4 |

The last row was measured on slightly later code, where the old player misses 74. The row above it leaves a viewer with a site that only trickles, which the old player did not.

**Wrong guesses.**

- That the timing of bursts could go altogether. At a start on a fast link with dropouts, the second site is what saves the viewer, and after one second that link has brought as little as a slow one. So the bursts stay, and this change removes no rule.
- That progress alone would do in mid-play. On a link of 1.2 Mbps, which cannot carry the base layer, it asked for copies and made 33 s of stalls out of 23.

Counting only a site's *new* bytes as progress, and moving the bids to the winner of a hedge, were not tried.

## Old against new

Both played the same fresh tame schedules, from seeds 4,700,000,000 and 5,100,000,000. Only the second kind has batches.

| Schedules | Player | Failed | With a late start | With a stall | With a late resume | Seconds stalled |
|---|---|---|---|---|---|---|
| 120 without batches | Old | 0 | 0 | 0 | 0 | 0 |
| 120 without batches | New | 0 | 0 | 0 | 0 | 0 |
| 116 with batches | Old | 12 | 9 | 7 | 0 | 15.3 |
| 116 with batches | New | 10 | 9 | 3 | 0 | 7.3 |

No schedule was worse with the new player. So few cannot show a change in the usual rate of failures, which is about 3 in 1,000. The schedules with batches are much harder than the others: their slow links have 1.8 to 5 Mbps, where other tame ones have at least 10, and they meet faults as they start. Their failures were not traced.

With no fault, 24 viewers on each of six links from 1.7 to 2.4 Mbps missed 135 deadlines with the old player and [7 with the new](bugs/batched-slow-link-stalls-early.md).
