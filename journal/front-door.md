# Choosing each viewer's site

**Problem.** Every link named the first site. Steering then moved viewers for price alone, so every site came to fetch every show.

## How news travels

The plan was a tree, with reports up and down by region. Its speakers need electing, and in a fleet of one region a speaker's work is the square of the fleet. Gossip needs neither: a node asks one neighbor or refuge for its whole table, four times a second. `RouterTest` holds every node under 300 bytes a second for each site. Lists of shows travel only when they change.

When 60 of 240 sites died, a living one at the edge of the hole was taken for dead too. Nodes now skip silent partners, and ask back a caller whose news is old.

A player asks over the same WebSocket path as for play, as a standby. So an application's own transport needs nothing new, and a site of version 0.5.0 answers at once.

## The weights

All is simulated, in one run each, on 24 uneven sites. *Churn* is `scenarios/front-door.yaml`, where each disk holds a quarter of 40 shows. *Premiere* has 1,600 viewers of one show join in 8 s. In *outage*, 30 of 120 half-full sites die.

| Churn, seed 4202 | Moves | Fill, Gbps | Worst 5%, dB |
|---|---|---|---|
| The nearest site | 1,089 | 0.202 | 42.98 |
| A missing show costs up to 1.75 times; a routed viewer is steered for 1.25 times | 382 | 0.089 | 42.92 |
| Up to 4.25 times | 337 | 0.071 | 42.91 |
| Up to 10 times | 249 | 0.064 | 42.91 |

In a shorter run with no weight on shows, routing took the moves from 704 to 394, and saved no bytes. To lift the limit of 60 ms changed little: 216 moves for 231.

| Churn, seed 4233 | Moves | Fill, Gbps | Worst 5%, dB |
|---|---|---|---|
| The nearest site | 1,068 | 0.204 | 42.82 |
| A: steer a routed viewer only for twice the rate, and count load from half the ample price | 67 | 0.055 | 42.64 |
| B: that only up to a price of 0.1, and a steep cost past 0.05 | 150 | 0.084 | 42.61 |
| C: that only up to 0.05 | 730 | 0.062 | 42.80 |

| Premiere | Moves | Worst 5%, dB |
|---|---|---|
| The nearest site | 497 | 42.15 |
| A | 203 | 41.26 |
| B | 100 | 41.37 |
| C | 439 | 42.09 |

In the outage, the worst 5% was 37.52 dB from the nearest site, 36.56 with A, and 37.58 with an early form of C.

**A trade, and a miss.** The aim was a tenth of the moves and a third of the fill. A meets both, and is the commit "Route cheaply, and let steering leave routed viewers alone". It costs a busy fleet 0.9 dB of the figure that matters most, while a move costs a gap of 65 ms in grants. C keeps the quality and the saving in fill, and saves only a third of the moves.
The likely cause is that many sites route at once from news that is a second old, and overfill the same cheap site.

## One cost for the door and for steering

Two changes replaced C.

- Steering moves a routed viewer only where the door's own cost would be half, or a tenth if that site lacks the show. So the slack narrows smoothly as rate gets scarce, to 19% or 78% of the price.
- A site counts each of its own choices eight times, for the sites around it that choose from the same old news. Eight is about how many were within 60 ms, and no other number was tried.

| Another premiere: 1,600 viewers on 24 sites of 900 Mbps | Moves | Worst 5%, dB |
|---|---|---|
| The nearest site | 473 | 37.45 |
| One cost | 310 | 37.25 |
| And each choice counts eight times | 9 | 37.43 |

| The first 75 s of churn, seed 5102 | Moves | Fill, Gbps | Worst 5%, dB |
|---|---|---|---|
| The nearest site | 641 | 0.207 | 42.77 |
| One cost | 69 | 0.105 | 42.70 |
| And each choice counts eight times | 26 | 0.097 | 42.71 |

In those runs steering's own margin of 8% came on top. It now counts within the slack.

| All of churn, seed 4233, on later code | Moves | Fill, Gbps | Worst 5%, dB |
|---|---|---|---|
| The nearest site | 1,067 | 0.182 | 42.73 |
| The cost turns steep at a price of 0.05, as above | 251 | 0.089 | 42.61 |
| **At 0.075** | 38 | 0.077 | 42.47 |

So the moves meet their aim, for 0.26 dB in a fleet with rate to spare. The fill is 0.42 of the nearest site's, and misses its third, which C had met. The caches changed meanwhile, and C was not played again, so the door's part in that is not known. The premiere was not played again at 0.075; `RoutedRushTest` has a small one.

## What it means to hold a show

The fill had risen to 0.46 of the nearest site's. The first guess was that shows weighed too little, but heavier weights changed almost nothing.
A log of the choices showed why. The six most popular shows each went to 18 to 24 of the 24 sites, and a site said that it held 0.4 to 0.9 of one before it was sent any of its viewers.
It told of its *base layers*, which it also fetches for others. It now tells of its sharp bytes, as a share of 40 times the base layer's, or of its whole segments if those are more. Forty is the ample rate, and no other number was tried.

| Churn, seed 4233, one run each | Moves | Fill, Gbps | Worst 5%, dB |
|---|---|---|---|
| The nearest site | 1,050 | 0.1829 | 42.73 |
| By base layers | 19 | 0.0839 | 42.54 |
| That, and a missing show costs an empty site 3 times, not 1.1 | 52 | 0.0844 | 42.49 |
| Or it costs a crowded site three times as much | 43 | 0.0863 | 42.51 |
| Or both, with 5 times | 39 | 0.0801 | 42.37 |
| Or what is missing counts linearly | 40 | 0.0773 | 42.50 |
| By stretches that have any sharp tile | 20 | 0.0839 | 42.55 |
| **By sharp bytes** | 12 | 0.0609 | 42.54 |
| A new seed, 4391: the nearest site | 989 | 0.1793 | 42.79 |
| The same, by sharp bytes | 15 | 0.0564 | 42.70 |

So the fill is 0.333 and 0.315 of the nearest site's, which just meets its third, and the origins send a quarter of the bytes. The fill is the sum of the sites' `fill_gbps`.

## The real peak's extra moves

The [real peak](peak.md) made 2,326 moves, and its simulation 1,352. By the real sites' logs, about 1,070 came after the faults, mostly back to sites that had recovered. Another 1,270 came in the first 5 s, from 16 sites, and the viewings' records show that those were the premiere's viewers in its lobby.

No site held the premiere, so the doors opened it at a few, as they should for a rare show. Those took about 130 viewers each in 2 s, while sites beside them took none. Once a neighbor had a viewer of it too, steering's slack fell from ten times to two, and it evened them out.
The simulation has only about 200 such moves, judging by its guests' seconds.

A cut of 15 sites and 2,500 viewers, over the first 7 s, shows the same in both: 127 moves on real processes, from three sites, and 98 simulated. Why the whole simulated peak has so few was not found.
They cost no picture, since nobody plays in a lobby. A public showing is placed at every site beforehand.

## Starting

**Cost.** The extra handshake takes the 99th percentile of a start from 0.34 to 0.70 s. A storefront that sells at the moment of play avoids it, by using the sale's list as it is.

**Round trips.** Chromium, behind real delays of 200, 120 and 20 ms to three sites, opened a link for the first and played at the third with no move.

## The page's files

They were sent plain and never kept. The page now lists its modules, each with its digest in its address. Through a delay of 150 ms, in three alternating runs on two busy cores:

| | First dial before, s | First dial now, s | Bytes before | Bytes now |
|---|---|---|---|---|
| First visit | 2.9 | 2.7 to 2.9 | 250,148 | 119,184 |
| Second visit | 2.5 to 2.9 | 0.9 to 1.0 | 249,570 | 300 |

The guess that listing the modules would speed up a first visit was wrong: over 60 files on six connections still take eleven round trips. The build now joins them with esbuild into one script of 36 kB, compressed. The time of a first visit was not measured again.
