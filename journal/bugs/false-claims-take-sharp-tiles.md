# Ticket holders who claim a need falsely cost the others sharp tiles (open)

**Found by** the project's own tests of [viewers' claims](../viewers-claims.md).

**How it shows.** False claims get as many base layers as the neighbors have room for, or have just lost. Viewers that reconnect without end also cost the others about 30% of their sharp bytes. At a byte scale of 0.01, where heads and beats weigh as much as base layer, 29 false claims left 45 viewers 3% of their sharp bytes in two runs. Before the promise won, 13 got in and left 42 and 43%. No deadline was missed.

**A failed attempt at the reconnections.** Selling no sharp tiles to a viewer that keeps restarting left 180 others 69, 69 and 71% beside 21 such viewers, against 70 to 73% without that rule. It was not kept.
A trace showed that those viewers get almost no base layer either. The missing bytes went into the others' own buffers, which filled from 4 to 81% meanwhile. They also fill with no such viewers, but more slowly. Why the auction then prefers to read ahead was not found.

**Why false claims must be served.**

1. Take a full site for 20, whose neighbor for 20 is well and hears nobody. Twenty viewers with valid tickets say that they cannot reach that neighbor.
2. Either their paths to it are broken, or they lie. A liar can send exactly what an honest player sends, by not dialing the neighbor, so every node sees the same in both cases.
3. In the first case promise 3 owes them their base layers for as long as they watch. So they get them in the second.
4. The link carries 76.7 base layers. The site's own viewers take 20, which leaves 56.7 for sharp tiles. Twenty more leave 36.7, or 65%. To keep over 70%, at least three of the twenty would have to be refused.

So no design keeps both the goal of 70% and [promise 3](cut-before-anybody-came.md), and the promise wins. Each false claim needs a ticket of its own, and leaves the reserve for a failover alone.

**Tests.** `ClaimsTest.falseClaimsBesideAnEmptyNeighborLeaveMostSharpTiles` and two more, with a neighbor of one viewer, are expected to fail. `falseClaimsCostTheOthersNoMoreThanTheirOwnBaseLayers` holds the loss to that bound.
