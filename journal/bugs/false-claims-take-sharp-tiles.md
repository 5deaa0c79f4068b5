# Ticket holders who claim a need falsely cost the others sharp tiles (open)

**Found by** the project's own tests of [viewers' claims](../viewers-claims.md).

**How it shows.** False claims get as many base layers as the neighbors have room for, or have just lost. At a byte scale of 0.01, where heads and beats weigh as much as base layer, 29 false claims left 45 viewers 3% of their sharp bytes in two runs. Before the promise won, 13 got in and left 42 and 43%. No deadline was missed.

**Reconnections seemed to cost 30%, and cost about half of that.** Beside 21 viewers that reconnect without end, 180 others kept 67 to 73% of their sharp bytes. Selling no sharp tiles to those who restart left 69, 69 and 71%, and was not kept.
The measurement began 14 s after the crowd came. Until then the price is above its moving average, so the auction reads nothing ahead. It then fills the crowd's buffers from 4 to about 85%, within the time that was measured.
With nobody reconnecting, the crowd kept 81 and 88%. With the reconnections beginning 42 s after the crowd came, it kept 94 and 101%. These are two real runs each.

**Two changes to that filling were tried, and neither was kept.** Unchanged, four real runs kept 77, 69, 72 and 75%.
- Filling could take only 15% of what is left for sharp tiles, and not 37%. Three real runs kept 79, 71 and 72%, which is within the noise.
- The guess was that the auction's slowly learned idea of a usual picture makes a steady price seem to rise, so that correction was bounded by the present picture. In virtual time this left buffers empty until 16 s, and the share fell from 107 to 90%.

In virtual time and at full size, the same crowd keeps 107% beside the 21, and 110% alone. It loses a fifth for two seconds, and then next to nothing. So the shortfall seems to need the light show's heavy heads.

**Why false claims must be served.**

1. Take a full site for 20, whose neighbor for 20 is well and hears nobody. Twenty viewers with valid tickets say that they cannot reach that neighbor.
2. Either their paths to it are broken, or they lie. A liar can send exactly what an honest player sends, by not dialing the neighbor, so every node sees the same in both cases.
3. In the first case promise 3 owes them their base layers for as long as they watch. So they get them in the second.
4. The link carries 76.7 base layers. The site's own viewers take 20, which leaves 56.7 for sharp tiles. Twenty more leave 36.7, or 65%. To keep over 70%, at least three of the twenty would have to be refused.

Beside two such neighbors with one viewer each, 38 must be served, which leaves 18.7, or 33%. The 66% of an earlier version came from refusing 19 of them, who may have been honest.
So no rule of admission keeps both the goal of 70% and [promise 3](cut-before-anybody-came.md), and the promise wins. This does not explain the light show's 3%. Each false claim needs a ticket of its own, and leaves the reserve for a failover alone.

**Moving the site's own viewers** is the one way out, since the room that bears the claims out is room that they can use. Steering does that, and is on by default, but the tests below have one site and so no steering.
It was tried in the simulator, with a site of 20 between two neighbors of one viewer each, all for 20, over 40 s. From 3 s on, 38 more viewers came whose dials of the neighbors were dropped. These are the 22 others' figures for seed 1. Seed 2 is within 0.4 dB.

| Steering | False claims | Mean, dB | Worst 5%, dB | View at the base layer |
|---|---|---|---|---|
| off | 1 | 37.8 | 36.2 | 0.5% |
| off | 38 | 34.3 | 30.2 | 16.9% |
| by price | 1 | 41.6 | 39.9 | 0.1% |
| by price | 38 | 40.0 | 34.2 | 1.0% |

Nobody stalled. With steering, 16 and 20 of the site's 20 were at a neighbor by the end. That halves the loss in the mean, but the worst 5% lose nearly as much as without it, so the bug stays open.

**Tests.** `ClaimsTest.falseClaimsBesideAnEmptyNeighborLeaveMostSharpTiles` and two more, with a neighbor of one viewer, are expected to fail. `falseClaimsCostTheOthersNoMoreThanTheirOwnBaseLayers` holds the loss to that bound.
