# Why a viewing was blurred

**The problem.** An operator looked up a viewer who had 30 dB on a fast link, and the record named no cause, since only stalls had one. The registrars had been down. `status` says so only while it lasts.

**The decision.** With each bid the site notes one word on the viewer's connection: seat, CPU, link, sources, price or none. The record adds up the time played under each. The bid itself shows slow decoders, since the player then leaves part of its view out.

## Options

| Option | Outcome |
|---|---|
| Ask the auction which bound held each lot | Not built. It is exact for link and price, but adds work to each clearing, and knows nothing of seats or CPU |
| A field in the player's report | Not built. Older players would have none, and a player cannot tell price from sources |
| Compare the bytes sent with the link that the player reports | **Built first, and wrong.** See below |
| Compare them with the best rate that TCP has delivered on the path | Kept |

## The wrong guess

The first version called a link full when it was sent 60% of the rate in the player's bids. Its unit tests passed. On real processes, none of 16 viewers with slow links got the cause `link`. They reported 0.3 to 2 Gbps, since their short bursts crossed the shaped link all at once. The site knows this, and does not trust that figure either, so `ViewerPath` now decides.

These are single runs of 25 s on the `far` network, at real size, with 16 viewers each.

| Site | Own links | Longest cause | Quality |
|---|---|---|---|
| Full | 8 of 2.5 to 4 Mbps | `link` for all 8 | 32.6 to 35.2 dB |
| Full | 8 of 25 to 200 Mbps | `price` for all 8 | 37.3 to 37.8 dB |
| With room | 8 of 3 to 15 Mbps | `link` for all 8 | 35.2 to 41.5 dB |
| With room | 8 of 200 to 300 Mbps | none | 44.4 to 45.1 dB |

`MonitoringIT` sees `seat` on a running cluster. `cpu`, `sources` and `decoders` have only unit tests, which are handed the site's word.

## Limits

`cpu` and `sources` are the whole edge's state, so a viewer of a warm show at a cold site is counted under `sources` too. A record's `mtp` is still the player's figure, and as wrong on such links.
