# Keeping the crowd out of its own measurements

A crowd plays thousands of headsets in one JVM, so whatever delays it is scored against the product.
The first full-site run stalled for 7,255 viewer-seconds, and the crowd's own longest cycle, which it
reports for this reason, was 4.5 s.

## What was wrong

Thread CPU, collector logs and a flight recording of a 20 s run (2,000 viewers, 10 Gbps, 14 cores):

- **Cold code.** The compiler threads of the crowd and the edge were busy for the first 12 s, on cores
  that the viewers needed. `ViewerCodec.encodeBid`, a small loop, had 10% of the crowd's samples; in a
  warm crowd it has 0.7%.
- **Garbage.** Each message was copied to the heap, since a viewer holds it for as long as its own link
  would take. That was 72% of all allocation, and the heap grew to 7 GB within 20 s.

The first guess was allocation stalls in ZGC. Its log had none.

## Options

| Against | Option | Outcome |
|---|---|---|
| Cold code | Rehearse on the scenario's own site | Rejected: it would warm the edge and its cache, and hide the cold start that is being measured |
| | Rehearse in the simulator | Rejected: it runs no Netty and no TLS |
| | Rehearse on an extra site, which is then stopped | **Chosen.** Adds about 10 s to a run of 500 viewers or more |
| Garbage | Hash each piece as it leaves the socket, and keep a stand-in with the digests | **Chosen.** The player still checks every digest of the bytes received |
| | A heap that is touched at the start, with a soft limit; Netty's pooled allocator | **Chosen** |

They went in together, so their shares are not known. The same 20 s scenario:

| | Before | After |
|---|---|---|
| Longest cycle | 1,187 ms | 58 ms |
| Stalled | 1,540 s | 0 |
| `worst5_db` | 22.62 | 36.13 |
| On the wire | 7.58 Gbps | 9.68 Gbps |

## What a crowd costs

The event loops still take about 5.4 cores for a full site: 27% in the kernel, 6% in TLS, about 16% in
the JVM's intrinsics (mostly SHA-256), and the rest spread thinly over 60,000 poses and scored frames a
second. A smaller `byte_scale` helps less than hoped. At 0.01, 1,200 viewers took 1.1 cores in the
crowd and 0.9 in the edge, so 40,000 viewers need about 70 cores in real time, whatever the tiles' size.

A small run has the opposite problem: on two cores, a dozen optimising compilers cost more than they
save. Up to 100 viewers and 200 Mbps, every process uses the quick compiler alone.

## Hashing each tile once

With distant viewers' small packets the crowd grew to 5.3 cores, and most late regrants were its own lateness. A profile gave SHA-256 one core.

| Change | Reason |
|---|---|
| Only a tile's first copy in a crowd is hashed. Later copies must match its length, its CRC-32 and its CRC-32C | A full site receives each tile hundreds of times. A copy is remembered only if its SHA-256 is the one in the origin's index, so a bad first copy spoils nothing |
| A thread sleeps for its cycle of 1 ms and then reads all its sockets | To wake a thread cost the sender 0.4 cores and the crowd 0.2 |
| The times at which viewers are due lie in one array | Each cycle had followed a pointer to every viewer |

They went in together. A full site's crowd then took 2.9 cores on the kernel network and 3.3 on the far one, and its longest cycle in 28 s was 39 to 62 ms, on a busy machine.
To compare each copy with the first byte for byte would be exact, but would hold up to a gigabyte and read it from memory; the checksums read what has just been decrypted.
What is left is spread thinly over scoring, prediction, TLS and the kernel.

## Trying for a third of the cost

The goal was a crowd three times cheaper, with every byte checked and the same scores. **It was missed: the crowd is about a tenth cheaper, which is near the noise of these runs.**

A profile of `scenarios/full-site.yaml` on the kernel network, at 2.5 cores:

| Work | Share |
|---|---|
| The kernel: receiving, acknowledging, and carrying bids to the edge | 19% |
| TLS, of which AES is 3% | 12% |
| The two checksums | 2% |
| Netty's collecting of WebSocket frames | 7% |
| The player's messages and proofs | 11% |
| 60,000 frames a second: pose, forecast, score and record | 28% |
| The collector and its barriers | 7% |

The first three rows are the floor for viewers with real sockets, and are already a third. So the goal would need players that cost nothing.
No method of the rest has over 5%. A frame takes about 12 microseconds, spread over some 150 objects, and trivial methods rank high, which points to cache misses.

These are the crowd's cores from second 10 to 20 of that scenario, with all viewers in by second 4, on five cores beside an edge on three. The machine was shared, and each row is one run.

| Build | Cores | In the collector's threads |
|---|---|---|
| Before | 2.61 | 0.13 |
| Before, an hour later | 2.75 | 0.23 |
| 1. Frames are checked where they were decrypted | 2.72 | 0.26 |
| 2. Also, proofs are hashed in place, and a frame needs no trigonometry | 2.23 | 0.15 |
| 3. Also, base tiles are made only when shown | 2.20 | 0.04 |
| The same with a newer edge, right after the second row | 2.63 | 0.14 |

In profiles, which vary less, the first change took reading from 35% of the crowd to 28%. The second removed the copies that each hash of a tree made, which were 31% of all allocation.
Real Java players get the second and third. A simulated report of `scenarios/on-demand.yaml` is the same to the byte.

| Tried and dropped | Against | Cores | Why not |
|---|---|---|---|
| Generational Shenandoah, huge pages and compact headers | 2.61 | 2.51 | Within the noise. The guess that TLB misses ruled was not borne out |
| The same with one generation | 2.20 | 2.54 | No gain |
| The parallel collector, likewise | 2.61 | 2.28 | Its pauses of 40 to 70 ms would be scored as late regrants |
| Touching all of a viewer's objects before its frame, so that their misses overlap | 2.20 | 2.51 | The loop took 4%, and frames were no cheaper |
| Nine viewers in ten are not scored, and play three frames at a time | 2.63 | 2.13 | Their bids are up to 67 ms late, and the longest regrant is then that of a tenth. That is too much to pay for a fifth |

Not tried: viewers that replay recorded bids with no player. They could come near the floor, but could not fail over, and would say nothing of the promises.

### A second attempt: lulls

**The third was missed again. A crowd's threads are a fifth cheaper.**

A viewer was visited 33 times a second, and bid three times. Its trace is known, so the predictor can look ahead for the next frame that will bid. The frames of that *lull* are then played together, each at its own time,
just when the bid is due at its socket. A lull ends 300 ms after the last good beat, so a player suspects a site no later than before. `LullTest` requires the same bids, dials and moves through five kinds of fault.
Only trace uploads and reports leave later, by up to half a second.

Separate runs on this machine differ by more than the gain, so two of one crowd's four threads took lulls, in the same run of a full site. These are seconds 10 to 20.

| Byte scale | Cores for 1,000 viewers, without | With lulls |
|---|---|---|
| 1 | 1.20 | 0.96 |
| 0.1 | 1.03 | 0.81 |

A viewer is then visited four times a second. In a third such run, on slowed clocks, the two halves' numbers of bids differed by 0.1%, and the mean level of their tiles by 0.2%.
Messages live longer, so the collector takes up to 0.08 cores more for 2,000 viewers. A crowd that is short of CPU has few lulls, since its buffers are low: on three cores, the old and the new both took 1.7, and both ran up to a second late.

Two smaller changes went in too, and were not timed alone. Base layers past a viewer's last second were hashed at every copy, which was 4% of a profile of a run's last ten seconds. And a proof that equals the index's own is no longer hashed, which was 3%.

| What was left with lulls, by a profile | Share |
|---|---|
| Reading sockets, TLS and checksums | 41% |
| Sending bids | 14% |
| The player's messages and proofs | 12% |
| Predicting and bidding | 7% |
| Scoring and recording frames | 6% |
| The rest of the frames, the collector and the compiler | 20% |

So replayed bids and a scored sample could gain 13% together, and were not built. Players that cost nothing would not even halve what is left. The next step would be a TLS record layer of our own, and the crowd would then no longer test the edge against a real one.

### A large site

With a fifth of the bytes, 9,600 viewers took 6.7 cores in two crowds, while their edge filled half its link, and the checker took 4 s. Crowds used to leave a third of their cores to the nodes even when the edges
had their own. That would give 20,000 viewers ten threads for over 14 cores of work, so they now leave one core in that case. An edge needs a file for each viewer, so `ulimit -Hn` must be above their number.

## The crowd in version 0.4.0

Each viewer is the real player, with its own TLS connection, and every tile is checked: a crowd hashes
the first copy, and compares later ones with it by length and 64 bits of CRC.

The runner starts a crowd for each 4,800 viewers that are present at once. A full site's crowd takes
about 3 cores. If a crowd was ever more than 200 ms late, the summary says so: the machine was too
small or too busy, and the timings include that.

From 300 viewers up, each crowd first plays 8 unscored seconds against an extra site,
`crowd-rehearsal`, so that its own code is compiled. This also warms origins, registrars and trace
stores. The scenario's sites stay cold.
