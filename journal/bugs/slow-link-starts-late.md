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

A long fall in mid-play [is mended](falling-link-stalls.md) by a cushion of 9.5 s. One that begins before the cushion is full can still break the promise. Of 150 random falls, seven do, and each begins within 4.1 s of the join and lasts 9 s or more.

| Runs | What held the cushion back |
|---|---|
| 4 | A round trip of 200 ms. The checker counts the link from three round trips on, while TCP is still opening its window |
| 2 | The site's own link of 30 Mbps, on which six viewers filled their buffers at once |
| 1 | A link of 5 Mbps was sent only 2.7. That was not traced further |

**Failed attempts.** Cushions that may take the site's whole link won two of the seven, and left a rush with no sharp tile for its first second. Letting them queue for 100 or 800 ms on the viewer's link, in place of 45, won none and one of four that were tried.

**Tests.** `SlowStartTest.aStartThatTheLinkJustAllowsIsInTime` and two in `FadingLinkTest` are expected to fail.
