# A narrow bucket behind the caches

**Problem.** In [the fleet](fleet-at-real-size.md#the-fleet-again-after-base-layers-went-past-saturated-stores) the picture sank to the base layer, and the bucket sent 10.3 copies of the shows, though it had
half as much again as the sites needed. The guess was overload that feeds itself: overdue fetches go to a second cache, and nginx's lock lets go after 5 s.

## The collapse on one machine

`lumen bench fan-out` now has several real caches, and a kernel-shaped link behind them that the origin shares. The store's rate is in copies of the show as it plays. The sites form four groups, so they need 4.
Its viewers now obey the limit on levels and ask until the middle of a segment, so its figures do not compare with earlier ones. The simulator has no caches; `NarrowBucketTest` has a model of them.

```sh
./lumen bench fan-out --tiers cache --sites 24 --caches 16 --byte-scale 0.25 --seconds 30 --spread-ms 1000 --viewers 333,333,4 --store-rates 24,12,8,6,4,2,1
```

These are single runs on a busy machine. The show is played for 33 s, so a full link sends a tenth more than its rate.

| Store's rate | Copies before | Copies after | Sharp bytes in time before | After | View at base layer before | After |
|---|---|---|---|---|---|---|
| 24 | 4.6 | 4.4 | 100% | 91% | 0% | 5% |
| 12 | 5.7 | 4.0 | 91% | 100% | 7% | 0% |
| 8 | 8.8 | 3.8 | 13% | 93% | 77% | 0% |
| 6 | 6.6 | 3.8 | 9% | 92% | 86% | 0% |
| 4 | 4.5 | 3.1 | 5% | 65% | 93% | 2% |
| 2 | 2.4 | 1.7 | 1% | 35% | 97% | 9% |
| 1 | 1.2 | 1.0 | 0% | 5% | 100% | 42% |

The new code's run at rate 24 had 85 of 10,560 base layers late, on cores that had been 95% busy just before. The cause was not traced. Two more runs, each beside one of the old code, had none late and 100% in time.
No other run in the table had a late base layer.

So the old code collapsed with twice the rate that it needed. A crowd's first four segments fill the link for two seconds. A cache that has served a site nothing for 200 ms counted as down, and nginx alone holds a
request for 500 ms. The fetch then went to the next cache, which fetched the whole pack again, and so made the others slower. Each probe of a cache that was down fetched a pack too, of a segment that was not that cache's.

## What each change gives

Sharp bytes in time, in single runs of the same command, six at once on 16 cores.

| Version | Rate 8 | Rate 6 | Rate 4 | Rate 2 |
|---|---|---|---|---|
| Before | 13% | 9% | 5% | 1% |
| Only nginx's lock held for a minute | 14% | 21% | 5% | 1% |
| Only separate connections for sharp tiles | 11% | 13% | 4% | 1% |
| Only waiting for a slow source | 100% | 99% | 29% | 2% |
| Those three | 99% | 99% | 70% | 2% |
| Waiting, the lock, and only timely levels | 96% | 85% | 62% | 29% |
| Waiting, the connections, and only timely levels | 86% | 91% | 61% | 35% |

The first half of the guess was right, and the lock mattered little. Waiting ends the loop. It does nothing for a link that is too narrow, where every pack comes late; that takes the limit on levels.
The limit has a price: the burst of a cold start lowers it for some seconds, which at rates 6 and 8 costs 4 to 15% of the sharp bytes of a 30 s show, and up to 0.16 of a level.

The lock and the connections gain nothing that these runs can tell from noise, except at rate 4. They stayed because each fault was shown by itself, with real nginx before a store that took 8 s for a pack:

- With the default lock, the store sent the pack twice and a range besides. It now sends it once.
- A range came in 0.25 s, but a ping on the same connection then waited 7.4 s, until nginx had the whole pack. A site would take that cache for dead.

## The rules

A source that is only slow is waited for. It is left on evidence that the trouble is its own:

| Evidence | After | It is back |
|---|---|---|
| It answers neither fetches nor pings | 200 ms and a fetch's usual time; four times that for a store | with a ping |
| Another store or origin brought the same base layer in a quarter of the time | the same | with a prompt answer |
| A request failed or timed out, and it served nothing meanwhile | 1.5 s; 5 s for a store | with any right answer |

A base layer that a viewer waits for still goes to an origin after 200 ms. One that is read ahead goes to a second source at most once in 4 s, as a trial. A source that is down is probed only with fetches that were its own.
A sharp fetch that fails after 5 s is not passed on.

Each show has a *timely level*, above which nothing is fetched or sold. It falls by one every 500 ms while most sharp fetches wait over 700 ms, or 2 s for a crowd. It rises by one after 3 s in which that level came within 700 ms.
The older limit could not do this: it assumes that a near source brings 250 MB a second, and it exempts crowds. The timely level does not raise the site's price, since the neighbors have the same bucket.

| Not chosen | Why |
|---|---|
| Leave a source for sharp tiles only when it has failed | One cache that is slow by itself would lower the level of the whole show for good. Hence the trials |
| Cancel fetches that are too late | nginx finishes a pack whether or not anybody still waits |
| Rise every 2 s, or every 5 s | In the model, 2 s lost a level at rate 3, and 5 s gained nothing for crowds |
| Wait longer after each rise that failed | No gain in the model |
| Count a lone tile as late after 1 s | In the model, at rate 0.7, tiles came just too late to be shown and the limit never fell: a mean level of 0.4 against 2.3 |

## 120 sites, and the whole product

`fan-out --tiers cache --sites 120 --caches 4 --seconds 30 --store-rates 12,3` has one group, which needs a rate of 1. With 16 caches its one process ran out of 20,000 files. It ran on 16 cores, and was often short of them:
at first both versions ran at once, and later one at a time. The first row of a process meets a cold compiler.

| Rate | Code | Run | Copies | Sharp bytes in time | View at base layer | Late base layers, of 72,000 |
|---|---|---|---|---|---|---|
| 12 | Before | At once, first row | 6.4 | 74% | 24% | 1,415 |
| 12 | Before | At once | 3.4 | 100% | 0% | 0 |
| 12 | Before | At once | 2.5 | 100% | 0% | 0 |
| 12 | Before | Alone, first row | 3.6 | 96% | 4% | 390 |
| 12 | After | At once, first row | 5.5 | **28%** | 31% | **8,185** |
| 12 | After | At once | 1.2 | 100% | 0% | 0 |
| 12 | After | At once | 1.3 | 100% | 0% | 0 |
| 12 | After | Alone, first row | 2.6 | 87% | 5% | 260 |
| 12 | After | Alone | 1.2 | 100% | 0% | 0 |
| 3 | Before | At once | 3.2 | 7% | 92% | 0 |
| 3 | Before | At once | 3.2 | 1% | 99% | 1,775 |
| 3 | Before | At once | 3.2 | 5% | 95% | 0 |
| 3 | Before | Alone | 3.2 | 7% | 93% | 0 |
| 3 | After | At once | 1.2 | 88% | 2% | 0 |
| 3 | After | At once | 3.2 | **10%** | 29% | 80 |
| 3 | After | At once | 1.2 | 45% | 10% | 0 |
| 3 | After | Alone | 1.3 | 79% | 4% | 0 |
| 3 | After | Alone | 1.1 | 92% | 0% | 0 |
| 1.5 | After | On shared cores, first row | 1.6 | 5% | 39% | 0 |

Both first rows at rate 12 had fewer sharp bytes with the new code, which takes a wait for its own CPU for a slow source. Why one had so many more late base layers was not traced. These want an idle machine.

Eight real edges, 244 players and two origins also played two shows at byte scale 0.1 with `lumen stage play`, in three network namespaces of one machine. MinIO stood behind 16 caches and a link of 150 Mbps, where four groups need 115.
There was one run of each, with no faults, and every promise held in both.

| | Before | After |
|---|---|---|
| `mean_db` | 32.52 | 44.66 |
| `worst5_db` | 29.35 | 43.43 |
| View at base layer | 77% | 0% |
| Copies that the bucket sent, with the rehearsal | 7.5 | 3.1 |
| Moves by steering | 149 | 17 |

## The SDK and nginx against their manuals

- Closing the SDK's stream reads the rest of the object. So an origin went on reading from the bucket after a site had hung up. It now aborts.
- `AWS_USE_DUALSTACK_ENDPOINT` or `AWS_USE_FIPS_ENDPOINT`, or their system properties, made the SDK refuse the cluster file's endpoint. Both are now turned off.
- The nginx file now names TLS 1.2 and 1.3 for the store, ignores its `X-Accel` headers, and gives up on it after 5 s of silence. No test covers these.

The simulated `far-origin-showing` and `far-origin-on-demand` give the same quality as before, and 1,500 random schedules from seed 6,000,000 pass.

## What is left

- In the model, 120 cold sites [miss deadlines](bugs/narrow-bucket-late-base-layers.md) at a rate of 0.25, and none from 0.3 up.
- Each site still asks an origin for an urgent base layer after 200 ms, which is less than nginx's lock takes. At 120 sites that can be one more copy of the show while they join, and three at byte scale 0.05, where
  the index is not scaled. It is the likely cause of the poor runs at rates 3 and 1.5. It guards promise 3, and was left alone.
- Neither the fleet nor `second-blows` has run again. The second had caches and a bucket that were short of CPU, which was not reproduced.
- Past saturation the level is about one below the best that would fit, since each rise that fails is paid for. A site learns nothing from other sites.
- The timely level also holds back tiles of that show that the site already has.
- A site with no base layer to fetch makes no trials, so it takes 5 s to leave a cache that answers only pings, and stays with one that is merely slow.
