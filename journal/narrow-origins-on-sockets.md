# Narrow origins on real sockets

**Problem.** After [the origin's queue](origin-queue.md), the simulator showed no stall behind origins that send 1.3 times the base layers. Real processes stalled for 450 to 507 s unless the origins had `link_mbps`.
At 7.5 times, a small premiere's `worst5_db` was 36.0 simulated and 31.5 real.

The scenarios are in `scenarios/narrow`, and `scenarios/narrow/sweep premiere unstated 1.3 7.5` plays a row. Real figures are single runs on four or six cores of a shared machine, mostly with only the JVM's first compiler, and often short of CPU.

## The causes

They were found by logging every fetch and ping of a real run.

| Cause | Evidence | Cure |
|---|---|---|
| An owner used up a buffer that its other askers shared | 906 of 5,759 sharp answers were short, and marked the owner as down | It went with [the new wire between sites](owners.md) |
| Sites asked twice for base layers that only waited for each other | The first copies came after 0.8 s, and the origins sent 2.2 copies | `BaseBacklog` |
| The copies overflowed the queue, and whole windows were lost | 17 of 134 base fetches were silent for 1.5 s | Such a loss no longer counts against the origin |
| A connection stays slow after a loss | A base layer took 1.7 s at the median and up to 5 s, where the link needs 0.4 | Once one comes slower than it plays, ten are fetched before any sharp tile |
| The first round trips are too long, so samples seemed instant | First windows of up to 933 kB, on two paths that hold 164 | `PathWidth` keeps times, and judges them by the latest round trip |
| The auction's miss of an index made that base layer due at once | Three segments shared the link with the one that was needed | Behind narrow origins it has 2 s |

`BaseBacklog` is the longest of three times: what an origin states, what the site's own base layers need at the sampled rate, and how long a queue has stood after sharp tiles gave way.
Only that backlog now excuses a slow source. Before, any queue of sharp tiles did, and a lost request then cost a viewer 1.5 s.

| Premiere at 1.3 times, no stated rate | Stalled, s | Copies |
|---|---|---|
| At first | 47 | 2.22 |
| The owner's buffer mended | 124 | 1.77 |
| A standing queue excuses, losses do not blame, and an index has 2 s | 45 | 1.22 |
| The sampled rate counts too | 0 | 1.12 |
| The changes to the price, below. Three sites misjudged their samples | 12 | 1.36 |
| Samples judged anew, and ten base layers ahead | 0 | 1.07 |

## The simulator

An origin's link now loses the share of windows that its path cannot hold, a loss costs TCP's timer, and the connection stays slow. With windows of 30 packets, the median base layer took 1.2 s and 1.5% of pings were lost, against a real 1.7 s and 3.9%.
It now uses 40. It is still kinder than real TCP: the old code stalled in only one of six simulated premieres, though half-mended code stalled for 83 s under a harsher setting.

Half of the random schedules' narrow origins now state no rate. Of 150 such schedules from seed 95,000,000, four started a viewer up to 0.3 s late. Three had origins over 120 ms away, which a site asked both at once.
It no longer does if they are narrow. Those three then passed, but five of six other draws of the same schedules were still late, so the gain is not shown.

## Quality

In the real premiere at 7.5 times, the links can carry 186 MB of answers. Base layers took 7.2 MB, indexes 0.8 and sharp tiles 140, each fetched once. The links idled for the rest: before the first bids, and between bursts, since all viewers buy a segment at the same moment.
Viewers never saw 15% of the sharp bytes that they got. In the simulator, 62% of the sharp bytes were a further level of a tile that had been fetched. Wide origins give 39.5 dB, and using the idle fifth would give at most about 0.8 dB.

Simulated `worst5_db`, each row on top of the last; the noise between seeds is about 0.3.

| Step, with a stated rate | A quarter of the long tail | Premiere |
|---|---|---|
| At first | 33.3 | 37.3 |
| Sell 103% of the link, not 95 | 33.0 | 37.5 |
| Sell 100%, and value a tile only from when it can arrive | 33.5 | 37.1 |
| A queue over 0.3 s raises the price at once | 33.6 | 37.6 |
| Sell 108%, and count a queue from 0.1 s (0.2 was kept) | 33.8 | 37.7 |
| Choose a priced tile 500 ms ahead, not 800 | 33.8 | 37.6 |
| 250 ms (undone) | 33.6 | 37.7 |

With no stated rate, windows moved by bytes, so each base layer was a whole round of a small site's window, and small sites starved. Moving them by time lifted these two from 31.2 to 32.6 and from 35.4 to 36.7. Four other settings of the window and the price gained nothing.
At a high price nobody bought, and the guess at demand could not fall below one viewer. Letting it fall to a quarter lifted the mean at 1.3 times from 31.1 to 33.1 dB, together with a better spread of base layers over the origins.

`far-origin-on-demand` had lost 0.5 dB because the supply was taken for three times what a full window brings. Measuring the time of a fetch gave 36.55 dB, against 36.57 in version 0.5.0.

An origin could learn its rate, and would then gain about 1 dB. That was not built: a bucket needs the sites' own means anyway, and two controllers would act on one queue.

## Buckets and nginx

| Fault | Before | After | Cure |
|---|---|---|---|
| Owners fetched whole levels from a plain bucket of 40 Mbps | A mean of 33.8 dB | 37.7 | Whole levels only while the stores' paths show no queue |
| Behind nginx at 1.3 times, the level rose by the clock, and one pack filled the link for seconds | 99 s stalled, on two cores | 1.6 on four; 0 once a base layer counted while still on its way | It rises only on a prompt tile, and slow base layers lower it to none |
| No ping shows the queue behind nginx, so sites went on asking origins too | 540 of 540 base layers late, in the model | 48 | An origin that is no faster counts as a backlog |

`SlowStoreWatch` is gone: the trial and the verdict of base layers now serve each layer. `StoreLevel` stays. nginx fetches a whole level for one tile, so the bytes that a window counts are not the bytes that are scarce.
These are mean levels in `NarrowBucketTest`'s model:

| Design | Crowds, rate 2 | Crowds, rate 1 | Lone viewers, rate 0.5 |
|---|---|---|---|
| **`StoreLevel`** | 3.9 | 2.8 | 2.1 |
| The window and the price alone | 0 | 0 | 0 |
| With no floor under the window, and lateness told at once | 2.1 | 0.4 | 0.3 |
| And base layers do not widen it | 1.9 | 0.8 | 0.4 |
| And a level is sold only if its pack fits the supply | 2.3 | 1.1 | 0.8 |

nginx's `slice` would make the bytes count. It was not tried, since it fetches slices one after another, and other caches would still fetch whole files.

## The sweep

Real processes, on builds from the course of this work:

| Scenario | Source | Times | Stalled, s | `worst5_db` | `mean_db` |
|---|---|---|---|---|---|
| Premiere | Origins with `link_mbps` | 1.3 | 0 | 30.6 | 33.6 |
| Premiere | Origins with `link_mbps` | 7.5 | 0 | 37.6 | 39.9 |
| Premiere | Origins without | 1.3 | 0 | 29.7 | 32.4 |
| Premiere | Origins without | 2 | 0 | 30.6 | 34.4 |
| Premiere | Origins without | 7.5 | 0 | 33.5 | 38.1 |
| Premiere | A plain bucket | 1.3 | 0 | 29.4 | 30.6 |
| Premiere | A plain bucket | 7.5 | 0 | 32.2 | 37.7 |
| Premiere | nginx | 1.3 | 0 | 29.4 | 30.6 |
| Premiere | nginx | 7.5 | 0 | 30.6 | 34.1 |
| On demand | Origins without | 1.3 | 0 | 29.6 | 30.7 |
| On demand | A plain bucket | 1.3 | 0 | 29.5 | 30.2 |

On commit 4bcb6122, with the JVM's usual compilers on six to eight cores, the stated premiere at 7.5 times scored 37.3. Neither scenario stalled at 1.3 times with no stated rate.
But twelve viewers at three sites who joined almost together stalled for 5.9 s in all, behind a plain bucket at 1.3 times.

The simulated premiere stalls at none of these rates. From 7.5 times on, the sites' own links limit it.

| Times | `worst5_db`, with `link_mbps` | Without |
|---|---|---|
| 2 | 31.9 | 31.4 |
| 4 | 35.5 | 34.2 |
| 7.5 | 37.6 | 35.8 |
| 15 | 38.0 | 35.8 |
