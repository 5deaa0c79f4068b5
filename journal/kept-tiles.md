# Sharp tiles are kept in two regions

**The problem.** Narrow origins cannot feed a cold site's lone viewers. The [mirror](base-mirror.md) saves them from stalls, but their sharp tiles still came from the origins, through owners that did not have them either.

**The decision.** After its mirror, each edge places the extents that it *keeps* for the fleet. Each extent has two keepers, in different regions, and a lone viewer's fetch asks them in place of its region's owner. It is one more kind of job in the pass that places popular shows, with a quota like the mirror's.

| Question | Chosen | Why not the other |
|---|---|---|
| The unit | An extent of 32 segments | A segment's owner in the fleet was the obvious keeper. But a disk evicts whole extents, and at 240 sites a quarter of all would hold one kept row |
| How an asker knows who has it | It does not. A keeper that lacks a tile relays, as the region's owner did | Gossip tells a share in fifteenths, and a keeper has under 1% of a show |
| Against eviction | Each hourly pass makes kept extents the last to go | Placed as the first to go, they would not outlast an evening. Pins are the operator's word |
| When | Only if origins state their link or have shown a queue | Behind wide origins no lone viewer asks an owner, and a bucket would bill for the whole catalogue |
| A fleet of one region | Keeps nothing | Not built. `warm` serves there |

## What it gains

Single simulated runs, with mirrored sites in three regions, steering off, and all viewers at one site.

| Fleet | Case | `mean_db` | `worst5_db` |
|---|---|---|---|
| Nine sites of 600 Mbps, 60 viewers, origins of 60 Mbps in all | Nothing placed | 34.0 | 32.0 |
| | Placed | 37.7 | 34.3 |
| | Nothing placed, and wide origins | 40.8 | 39.5 |
| Six sites of 4 Gbps, 24 viewers, origins of 120 Mbps (`KeptTilesTest`) | Nothing placed | 38.9 | 36.4 |
| | Placed | 43.4 | 40.6 |

In the first fleet the origins sent each byte once. It stays 3 dB below wide origins, and the cause was not traced.

## Keepers whose links are full

An auction sells any link out, so a keeper gave lone viewers only 3% of it, and refused the rest. Its askers then went to the origins, whose price rose to its limit and stopped them from buying at all, even from keepers with room.
A kept tile that a viewer waits for now counts as one that has no other source, and may take up to 40%. [The next target](next-target.md#with-kept-tiles) has the gain.

Each of those bytes crosses two links. In one simulation, 2,400 viewers filled what was left of twelve sites of 1.4 Gbps after a region's loss. Against a fleet that keeps nothing, the other regions' mean fell by 0.3 to 1.0 dB, the whole mean from 38.02 to 37.70, and `worst5_db` rose from 30.35 to 33.70.

`KeptTilesTest` fails if nothing is placed. **It still passes if lone viewers' fetches do not ask the keepers first,** with the same figures, and the reason was not traced. Only `OwnersTest` checks that route.

## Not measured

- Real processes, and a disk that viewers have filled.
