# Viewers whose own link is the limit

**Problem.** Behind an own link of 5 Mbps, the tiles of one view take most of a second. A still head then sees far more than in an untiled stream, but a turn left the new view at the base layer or level 1 for the rest of its second. The goal was that a head which glances aside every 6 s gets at least the untiled stream's worst 5% of seconds.

All figures are simulated, with 24 viewers on a site with room and a round trip of 20 ms. A *glancing* head turns 90 degrees to a random side in 0.6 s, and back after 1.5 to 3 s, every 6 s. *Light* tables are described in [the auction on real films](hard-pictures.md).

## Options

The mean of six cases on the church and the drive: glancing at 5 Mbps (three) and at 15 (two), and recorded heads at 5. Four have light tables. 40 s, one seed.

| Change | `worst5_db` | Worst 1% of frames | `mean_db` |
|---|---|---|---|
| None, but lots are due 35 ms early | 38.71 | 32.93 | 43.22 |
| The segment on screen may take 30% of its time, not 14% | 37.68 | 30.54 | 42.18 |
| 50% | 36.50 | 29.26 | 41.25 |
| A segment may fill 60% of the link | 39.05 | 33.60 | 41.64 |
| Tiles are deferred from 600 ms | 38.66 | 33.13 | 43.17 |
| A segment is sent with 50 ms to spare, not 200 | 39.10 | 32.93 | 43.15 |
| A tenth of each bid is spread by 40 degrees | 39.13 | 35.68 | 42.65 |
| Three tenths lie 40 degrees to either side | 38.95 | 36.90 | 42.11 |
| 50 ms to spare, and a tenth spread | 39.55 | 35.86 | 42.63 |
| The same, and 70% of the link | 39.26 | 35.69 | 41.64 |
| The same on the whole link, and two segments share the time at one price | 39.72 | 36.46 | 42.64 |
| *The spread part is a chance, from here on* | | | |
| Sure at 500 degrees | 39.63 | 34.81 | 43.02 |
| At 270 | 39.72 | 35.47 | 42.91 |
| At 150 | 39.80 | 36.13 | 42.74 |
| At 60, and at most 12% | 39.77 | 36.54 | 42.64 |
| At 100, and at most 25% | 39.73 | 36.51 | 42.54 |
| At 150, spread by 55 degrees | 39.66 | 36.47 | 42.44 |
| At 150, and tiles on screen worth 12 steps more | 39.71 | 36.05 | 42.51 |

**The wrong guess** was that the segment on screen needed more time. It goes first, so whatever it took was missing from the next one, which then began at the base layer. Now both are cut at one price.

## What was chosen

- The player bids beside the view by the chance of a turn that no correction can follow: the head's mean speed over 15 s, times the time that a correction takes beyond 150 ms, over 80 degrees, and at most 15%. A correction takes a round trip, and the part of each second for which the link is busy. So no rule asks whether the link is slow.
- The site sends a segment with 50 ms to spare, middle first, and its rim may be 50 ms late.

## On films that nothing was tuned on

Means of the choir, the parade and the club, glancing, for 60 s. The untiled stream has 93% of the link.

| Own link | Table | `worst5_db` before | after | untiled | Worst 1% of frames before | after |
|---|---|---|---|---|---|---|
| 5 Mbps | 0.6.1's | 39.08 | 39.89 | 42.61 | 35.61 | 36.34 |
| 5 Mbps | light | 41.20 | 42.87 | 42.61 | 35.94 | 39.24 |
| 15 Mbps | 0.6.1's | 46.29 | 47.28 | 47.82 | 39.43 | 44.00 |
| 15 Mbps | light | 47.93 | 48.03 | 47.82 | 41.51 | 45.87 |

**With the tiles of 0.6.1 the goal is missed,** by 2.7 dB at 5 Mbps and 0.5 at 15. The light tables meet it in five cases of six; the club at 15 Mbps is 0.4 dB short. They are only an imitation, so that is still to be measured on a published show.

**The cost.** Over all eighteen cases that were run, `mean_db` falls by 0.5 dB, and the sharp bytes that are never seen rise from 10 to 18%.
At 5 Mbps with the choir of 0.6.1, a head that never moves loses 1.05 dB of `worst5_db`, and recorded heads 0.4; the synthetic show loses 0.2. A base layer of that size takes 260 ms there, and gets in the way of a segment that is sent at the last moment.

**Not landed: a rim that may be 110 ms late.** It cuts the still head's loss to 0.4 dB, ends the other two, and gives 40.33 in the table's first row, for up to 0.8 dB of the worst frames. But a paused viewer in `StoriesTest` then got a grant 0.16 s past its bound, which was not traced. `LateStartsTest` failed too, by chance: its schedule 4009728 is late in 24 of 64 draws with and without the change, and may be in only 5 of 16.

On a full site with round trips of 200 ms, `worst5_db` fell by 0.02 dB, and on Wi-Fi it rose by 0.09.

## Two faults in the timing of a lot

**The fixes below are not in the product, and their commit was not kept.** It also removed credit's allowance for hard pictures, which was later done by itself. Any change of timing redraws the simulator's pinned faults, and there three failed and were not traced: schedule 1082 of `TrialsTest`, `NarrowNetworkTest.soIsOneOfFiveSecondsBehindAQueueThatOverflows`, and the proof in `StoriesTest` that wild clocks give double grants. A later form failed `NarrowNetworkTest` at seed 221. The second fault is [an open bug](bugs/first-second-is-poor.md), and shows on fast links too.

The still head's loss had a plainer cause than the rim, and a print of one viewer's sales showed it.

- **A lot's sending time was reckoned at the link's whole rate, and what fits in that time at the rate that the base layer leaves.** So it waited until it no longer fitted, and was cut by the base layer's share. Both now use the second rate. That is the show's mean, since a segment's own base layer was sent long before.
- **A newcomer's first segment kept the reserve of the slowest link.** It had been weighed before the link was known, and its first sale fixed that. One such second had 33.7 dB among others of 40.4. A lot is now weighed again at its first sale if the link has proved half as fast again.

These are means of six cases on the tuning films, with a base layer of 41 kB: glancing at 5 Mbps (three) and at 15 (two), and recorded heads at 5. The still head is on the church of 0.6.1, at 5 Mbps. Tiles on screen had no extra worth in these runs, which changes no mean by over 0.02 dB.

| Change | `worst5_db` | Still head |
|---|---|---|
| None | 40.03 | 37.47 |
| The first rate mended, alone | 39.45 | 38.59 |
| The reserve mended, alone | 40.06 | 37.47 |
| Both | 40.18 | 38.57 |
| Both, and a rim 120 ms late | 40.33 | 38.70 |
| The same, spread by 30 degrees, not 40 | 40.31 | 38.67 |
| The same, and 200 ms late | 39.96 | 38.62 |

The first fix alone looked like a loss, since it made the second fault commoner. There the rim may be 100 ms late. At 120 that costs the worst 1% of frames 0.5 dB.

**What failed.** A fit over 216 runs with 15 constants drawn at random found nothing else: a likelier or wider glance, bids for where the crowd looks, less deferral, and filling only 85% of the link all lost.
Setting the reserve anew whenever the link proved faster, even after a sale, gained the same. But it made turns at a large site 0.7 ms slower at p99, as the median of 21 seeds.

### On published shows that nothing was tuned on

Tables of `publish` with no options, 24 glancing viewers for 60 s, and one seed. The untiled stream has 93% of the link. Its sound is 96 kb/s, not 160, in all rows but the first, which favours it by up to 0.07 dB.

| Own link | Film | `worst5_db` before | after | untiled | Worst 1% of frames after | untiled |
|---|---|---|---|---|---|---|
| 5 Mbps | Choir | 41.43 | 41.56 | 41.57 | 39.17 | 41.50 |
| 5 Mbps | Parade | 41.66 | 41.84 | 41.29 | 37.67 | 41.13 |
| 5 Mbps | Club | 45.75 | 45.91 | 44.91 | 43.44 | 44.82 |
| 15 Mbps | Choir | 47.31 | 47.32 | 46.53 | 44.50 | 46.48 |
| 15 Mbps | Parade | 47.54 | 47.70 | 47.48 | 44.48 | 47.38 |
| 15 Mbps | Club | 49.40 | 49.52 | 49.46 | 47.84 | 49.41 |

**Without the fixes the goal is met in four rows, and missed by 0.14 and 0.06 dB. With them it is met in five, and the choir at 5 Mbps ties.** The worst frames stay 1.4 to 3.5 dB under the stream's. On the church, a tuning film whose stillness suits long GOPs, 5 Mbps is still 0.7 dB short.
With the choir of 0.6.1 at 5 Mbps, a still head goes from 40.03 to 41.39 dB, which is more than the 1.05 that it had lost, and recorded heads from 38.64 to 38.95.

## The release, measured

[The manual](../docs/results/quality.md#behind-a-viewers-own-link) has the figures of the product, which lacks both fixes. The goal is met in five rows of eight, by 0.17 to 1.2 dB. The other three miss it by 0.02 to 0.06 dB, which one seed cannot tell from a tie. The fireworks and the orchestra were not run at 15 Mbps, for lack of CPU.

The films and the heads were made anew, so a row differs from the table above by up to 0.5 dB. Each head looks level, starts its first glance at a random time in the first 6 s, and turns along half a cosine.
The scenario gives the site 24 times the own link, which sets the stream's rate, and `compare --link-scales 10` plays it with room. Viewers under 10 Mbps are left out of every score, so that build had `SimulatedViewer.SLOW_LINK_MBPS` set to 1.
