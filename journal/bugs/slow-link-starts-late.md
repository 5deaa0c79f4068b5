# A base layer can be late that a slow link could just have carried (open)

**Found by** the project's own [measurements of slow starts](../slow-start.md#the-measured-boundary) and [runs on recorded LTE links](../real-paths.md).

## On a steady link

At 1.6 Mbps and a round trip of 200 ms, a start 0.78 to 0.82 s into a segment is late by up to 40 ms. A hello waits up to 25 ms for the site's next tick, and the viewer's link is idle meanwhile.

**Failed attempt.** The site welcomed a hello at once and sent base layer with it, up to an eighth of a tick, which the next tick paid for and logged.
In the simulator the second base layer then came 9 ms after the link's own bound, in place of 13 to 33 ms, and the test passed. But each form made a worse fault:

| What was sent early | What broke |
|---|---|
| 50 ms of the slowest link | TCP's slow start was split between two bursts, which the site foresees badly. A queue of 10 ms dropped 14 packets in one of ten runs, against none |
| The whole first burst | In a rush on a [narrow network](narrow-network-misses.md), 3 of 14 runs missed deadlines, against none. Sending nothing early once the site had noticed the network did not help |

So it was taken out. An edge would also have to wake its site's thread for each hello, which it now reads at a tick.

## On a fading link

Three real runs had 18, 7 and 4 such base layers. Two simulated runs of 120 viewers on the two slow traces, with that attempt in place, had 4 and 1. All three viewers had joined just before a long fade to about 1 Mbps or less.

The link was fast for only 250 to 300 ms. The checker counts three quarters of its rate from three round trips on, but TCP's slow start needs four more round trips for one segment.
Two of the viewers also took the fade for a dead connection and dialed again, which gives up what was queued for them. What that cost them was not measured, and no fix for either has been tried.

`FadingLinkTest` cannot pass on one connection with Linux's first window of 10 packets. The request reaches the site at 100 ms, and flights of 10, 20 and 40 packets leave at 100, 140 and 180 ms at the soonest.
The next would meet the fade at 230 ms. So at most 101 of 150 kB have come, and the rest takes 3.9 s at 0.1 Mbps. 
**Failed attempt.** The simulator's TCP was given a larger first window, which on a real host is a setting of the route. With 16, 20, 32 and 40 packets the base layer was still late, and with 48 or more it was in time.
Such a window overflows short queues. With 64 packets, a rush of 40 viewers on a network of 30% of the link, with a queue of 10 ms, broke a promise in 3 of 6 runs, against 1 of 6 with 10 packets. With a queue of 1 s neither broke one. A window of 48 was not tried there.

A second connection for every join would at best act as a window of 20, which is too little. Bytes sent with the handshake, to grow the window sooner, were not tried.

## On a link that falls soon after the start

In one simulated run, a viewer with 50 Mbps for its first 3 s was sent base layers only 1.8 s ahead, at one a second. When its link fell to 0.5 Mbps, it stalled for 0.56 s and 1.4 s.

That run was not kept, so 48 were simulated: a link of 50 Mbps falls to 0.5 at 1.5, 3 or 6 s after the join, with round trips of 10 to 200 ms, beside one or four other viewers. These are the runs with a late base layer, of 24 in each cell.

| Base layer that goes before sharp tiles | A fall of 4 s | A fall of 10 s |
|---|---|---|
| 3.5 s, as today | 2 | 20 |
| 9 s | 2 | 6 |

So the schedule's 3.5 s do ride out a short fall. The two exceptions fall at 1.5 s with a round trip of 200 ms, when TCP has had few round trips to open its window. A long fall stalls because the promise counts on a full buffer, while the auction fills the rest of it only when sharp tiles are cheap.

An independent model tester showed it on real processes too. After three quick seeks, an idle site had sent only 4.6 s ahead, so a dropout of 7 s stalled for 2.5.

**Attempt.** The second row was not kept. It still breaks the promise, and it leaves the auction no buffer to draw on when a firework turns the crowd. A [larger buffer with a cushion](../base-cushion.md) did better, but harmed sites that are short of CPU or disk. A cushion that grows slowly was kept. It ends such stalls from 85 s of play at a site on, and not before.

**Tests.** `SlowStartTest.aStartThatTheLinkJustAllowsIsInTime` and `FadingLinkTest`, which are expected to fail.
