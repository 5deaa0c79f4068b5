# Sites feed each other

**Problem.** Every site fetched its own copy of a show. A premiere at 24 cold sites took 14.6 copies from origins that could send 3.3, and a tier of nginx only moved the narrow link.

Unless said otherwise, figures are single simulated runs of the scenarios in [narrow origins](narrow-origins.md). "Wide" is the same scenario with no limit on the origins.

## The design

- **Owners** (`Owners`), by weighted rendezvous hashing: among a site's machines, in a region, and in the fleet.
- **Ranks** (`OwnerRank`). A request says as what it asks a site, which may then wait only for a higher rank. One order by hash was considered first. It is free of loops only while all sites agree on who is down and on who has a crowd, since a request can join a fetch that waits for its own sender.
- **An owner is a proxy.** The asker's window and price cover a fetch all the way, and it skips the owner's window. Otherwise two windows that are full of requests to each other would never open.
- **Tiles have owners only for crowds.** With one owner for a segment, it would send a second of the show to every region at once. But a tile's owner must fetch the segment's index and base layer, and for a lone viewer's twenty tiles that is several times the tiles themselves. Both ways end at the segment's owner in the fleet, so they share one copy. This was reckoned, not measured.
- **`PeerOutbox`, not `SendQueue`.** An origin has a rate, and may keep an answer until its deadline. An owner gets bytes from each tick, and must refuse early enough for the asker to go elsewhere.

## What owners gain

The first version, against the same code with no other site known.

| Scenario | `worst5_db` without | With | Copies without | With |
|---|---|---|---|---|
| Premiere | 34.0 | 38.3 | 14.6 | 1.20 |
| Small premiere | 32.8 | 36.3 | 2.58 | 1.13 |
| Long tail | 30.6 | 30.5 | 1.24 | 1.05 |
| Wide premiere | 39.2 | 39.1 | 23.3 | 19.3 |
| Wide long tail | 39.0 | 38.8 | 1.20 | 1.22 |

The wide premiere's sites have full links of 500 Mbps, and a copy of every level is 146. So they rightly leave it to the origins.

## Wrong guesses

| Guess | Result | Now |
|---|---|---|
| Every fetch may go through its owners | The wide long tail lost 0.25 dB, and its 99th percentile of ready times rose from 377 to 887 ms. Random schedules 126 and 6,008,420 stalled | What is nearly due, or for a few viewers, skips them while the origins are wide |
| Behind narrow origins, any viewer's fetch is worth 40% of an owner's link | 32 viewers on demand scored 37.2 dB, where over 38 is usual | Only a crowd's is, and a busy owner fetches nothing for a lone viewer |
| An answer may leave whole once its bytes are booked | 512 kB would be 200 ms of a 20 Mbps link, on top of that tick's grants | It leaves tick by tick |
| An owner is asked in its first office | One with two offices seemed to be in a loop and was gone round. The copies stalled a premiere for 0.9 s | In its highest |
| A crowd wants four segments ahead | Its base layers are further ahead, and were refused as a lone viewer's: 1.42 copies at nine sites | 32 for base layers, and refusals of crowds and lone viewers are kept apart |

## Limits

- Hashing ignores distance, so the fleet's owner may be farther away than an origin. Simulated sites are all 10 ms apart.
- Real runs do not shape `fill_mbps`. The edge keeps its own answers within it.
- A site of version 0.5.0 serves as an owner of base layers only.

## On real sockets

`lumen bench fan-out --minio --tiers OWNERS` runs real caches and cluster ports in one process, at byte scale 0.05, with every link sold out. The machine was shared, and each figure is one run.

**The goal of 1.3 copies at 120 sites has not been shown.** Thirty sites already passed the process's limit of 20,000 open files, since each request under way has a connection.
Sixteen sites on six cores took 11.1 copies in 40 s, with no late base layer. They had the bucket as an origin, and so asked for tiles one by one.

With the bucket as their store, over 30 s on eight cores, owners lost to one nginx:

| Tier | Copies | Sharp bytes in time | Mean level |
|---|---|---|---|
| Owners | 8.44 | 47.5% | 2.42 |
| nginx | 0.83 | 82.0% | 3.07 |

The cause was not found. The bucket sent more than the sites received, which points to a request for each small tile. Until that is solved, viewers' tiles go straight to a site's stores. The next thing to try is one owner for a whole segment there.
