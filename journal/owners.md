# Sites feed each other

**Problem.** Every site fetched its own copy of a show. A premiere at 24 cold sites took 14.6 copies from origins that could send 3.3, and a tier of nginx only moved the narrow link.

Unless said otherwise, figures are single simulated runs of the scenarios in [narrow origins](narrow-origins.md). "Wide" is the same scenario with no limit on the origins.

## The design

- **Owners** (`Owners`), by weighted rendezvous hashing: among a site's machines, and among the sites of a region and of the fleet.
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
| Behind narrow origins, any viewer's fetch is worth 40% of an owner's link | 32 viewers on demand scored 37.2 dB, where over 38 is usual | Only a crowd's is, or a base layer |
| An answer may leave whole once its bytes are booked | 512 kB would be 200 ms of a 20 Mbps link, on top of that tick's grants | It leaves tick by tick |
| An owner is asked in its first office | One with two offices seemed to be in a loop and was gone round. The copies stalled a premiere for 0.9 s | In its highest |
| A crowd wants four segments ahead | Its base layers are further ahead, and were refused as a lone viewer's: 1.42 copies at nine sites | 32 for base layers, and refusals of crowds and lone viewers are kept apart |

## Limits

- Hashing ignores distance, so the fleet's owner may be farther away than an origin. Simulated sites are all 10 ms apart.
- A site of version 0.5.0 counts as an owner that is down.
- Two sites have one TCP connection, so a long path that loses packets limits what one can give the other. That was not measured.
- Every site takes a premiere's first two or three base layers from the origins itself.
- A premiere is noticed only if some site has a crowd for it. With fewer than eight viewers at every site, and wide origins, each fetches for itself.

## On real sockets

`lumen bench fan-out --minio --tiers OWNERS` runs real caches and cluster ports in one process, at byte scale 0.05, with every link sold out. It counts all that the bucket sends, with headers and pings, against the whole show.
Under one copy is possible because sites begin at low levels. Each figure is one run, on eight or ten cores of a shared machine.

| Step | Sites | Seconds | Copies | Sharp bytes in time |
|---|---|---|---|---|
| One nginx | 16 | 30 | 0.83 | 82% |
| Owners over HTTP | 16 | 30 | 8.44 | 48% |
| Tiles straight from the bucket | 16 | 30 | 23.97 | 82% |
| One connection, whole levels, crowds named in requests | 16 | 30 | 0.88 | 82% |
| The same | 120 | 30 | 1.78 | 82% |
| An owner believes in a crowd that it has heard of | 120 | 60 | 1.33 | 91% |
| The same with a later fetch window | 120 | 60 | 1.41 | 92% |
| Crowds remembered, and the origin's pings off the bucket's link | 120 | 60 | 1.30 | 88% |
| Whole levels only from a store that shows no queue | 120 | 60 | 1.24 | 87% |

No base layer was late in any run of the last six rows, and the last four differ by little more than chance. After their first ten seconds, the last two take one copy, in four requests a second. The rest is the start, when all sites are short of CPU at once, and pings.

The first suspects were a request for each tile, and patience that ran out under load. Counting every request by its source, class and reason showed other causes. They were mended together, so what each gains alone is not known.

- **A shared buffer was used up.** The HTTP route copied a piece with `put`, so all but the first of those who waited for it got no bytes, and took the owner to be wrong. The simulator has no buffers.
- **The bucket was asked for scattered tiles.** Each tile's owner made the fleet's owner fetch five ranges, and near ranges are merged with the bytes between them. The fleet's owner now takes whole levels.
- **An owner knew only its own crowd,** and refused other sites' as lone viewers. A crowd that waited to start was forgotten after three seconds.
- **Each request held a connection,** so thirty sites passed 20,000 open files.

### The wire

Two sites now share one connection in both directions (`FeedingWire`), on the links that carry leases, in a lane of its own. An answer leaves in chunks, only as the socket takes them, so a base layer passes a warming's backlog.
HTTP/2 was not built. It needs a connection in each direction, and the ticks' allowances would have had to be laid over its own flow control.

### One rule for waiting

Six rules said when a fetch asked an owner and when it left one, each added for one late start. Now a fetch waits for an owner for as long as it would ask it (`SourceOrder.mayWaitFor`), and only silence is judged apart.
Random schedule 91,000,284 then showed a fault at the owner: a base layer that it had let in crawled at 3% for 1.9 s, once viewers had filled its link. Such an answer now gets the larger share when it is overdue.

### Owners that fail

With `--sites 24 --regions 4 --failing 4 --seconds 40`, one owner has crashed, one hangs, one answers 1.2 s late, and one sends wrong bytes, all from the start. These runs had two cores. None of 18,400 base layers was late in either.

| An owner says that a call is pending | Copies | Sharp bytes in time | View at the base layer |
|---|---|---|---|
| From a timer, for up to 12 s | 1.57 | 51% | 10.9% |
| Only while its cache ticks | 1.43 | 67% | 1.2% |

### Warming 120 sites

With `--warm --sites 1,120`:

| Step | Options | One site | 120 sites | Copies |
|---|---|---|---|---|
| A site goes round an owner that fails | `--byte-scale 0.01 --seconds 120 --store-rates 8` | 15.7 s | never | |
| It stays for 15 s | `--byte-scale 0.01 --seconds 160 --store-rates 16` | 10.4 s | 29.5 s | 1.89 |
| Fewer pings | `--seconds 40 --store-rates 2` | 20.5 s | 29.9 s | 1.22 |

In the first run, one request of an owner timed out at the crowded bucket, all who waited for it went there themselves, and the bucket never recovered. The second ended short of CPU, since 19,200 tiny segments were stored in one process.
Its sites fetched about 1.05 copies, and the rest is reckoned to be pings, which do not shrink with the byte scale. A sixth of the requests still time out in the last, since 120 windows of one fetch each are already too much for 15 Mbps.

## Lone viewers behind narrow origins

The long tail at full size, simulated. Its sites' links have room to relay only about half of what they fetch.

| A busy owner relays | Copies | `mean_db` | `worst5_db` |
|---|---|---|---|
| Nothing for a lone viewer | 1.19 | 35.42 | 33.58 |
| What fits its usual share | 1.13 | 35.58 | 33.44 |
| The same, and is asked again after 0.5 s | 1.12 | 35.62 | 33.70 |
| Everything, on up to 40% of its link | 1.03 | 35.77 | 33.29 |
| Base layers alone, on up to 40% | 1.13 | 35.80 | 34.54 |

The last was kept. The fewest copies are not the best picture, since a relayed tile took 316 ms against 122, and came late. A base layer has seconds to spare, and any two viewers of its segment share all of it.
