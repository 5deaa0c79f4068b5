# Checking the promises from outside

## The problem

`lumen check` shares no logic with the product, but it judges what the product's own player wrote down,
in runs whose faults the product's own runner made, on one machine. A misreading shared by the player and
the site would pass, and so would a missing fsync. Nobody had tried to write a client from the manual.

## What was chosen

The suite was written without opening the product's source. Python's standard library keeps it apart from
the product's libraries too, at the price of a WebSocket client of 80 lines. Seven processes played 540
viewers at a tenth of the real bytes on about half of 8 cores, and ran late by 258 ms at worst.

| Question | Options | Choice |
|---|---|---|
| How do the judges learn of faults? | A list with wall-clock times, as `lumen check` has; or not at all | Not at all. Wall clocks are stepped on purpose, and a list invites excuses. A crash is dated by the site's last beat, placed on the viewer's clock, which can only overstate the wait. The price is that a run may not take every site away |
| Who fills the sites? | The product's crowd; or the suite alone, on smaller links | The suite alone, since a sum of grants means something only if it sees them all. It reached 91.8% of the link, against a limit of 94.0% |
| What is an undecided pair of grants? | A count; or a failure | A failure. Each beat's own bounds would leave a burst that a partition held up for seconds undecided, so the judge keeps each connection's tightest bounds and lets them widen by the drift |
| How does a missing second copy show? | Read two stores back after a crash; or cut all three and wipe one | The second. Repair hides a late copy from a read-back. With all three cut at once and one wiped, a chunk that only the wiped store had synced is gone |

## The first time on separate machines

No broken promise, on twelve virtual machines at 2d22615, with 540 viewers. Each node had a machine of 1 to 6 cores, and the
client one of 8. Traffic went through tunnels, on processors whose speed may differ by a factor of 2. The faults were those
that the plans `sites` and `backend` now have, and the clock steps of `clocks`. The last column is the repeat on loopback, below.

| Cases checked; none broken, none undecided | Sites | The rest | Loopback |
|---|---|---|---|
| `tile_bytes` | 2,314,853 | 1,938,714 | 2,166,622 |
| `link_capacity` (grants' highest share of a link) | 24,282 (91.8%) | 22,026 (91.6%) | 22,516 (91.6%) |
| `grant_terms` | 4,527,700 | 3,670,394 | 4,150,877 |
| `one_site`: handovers (least proven gap) | 7,441 (4 ms) | 4,968 (29 ms) | 5,857 (37 ms) |
| `base_deadline` (least margin) | 80,267 (1.2 s) | 70,779 (1.6 s) | 74,597 (1.9 s) |
| `order` | 2,292,574 | 1,919,456 | 2,143,767 |
| `resume` (p50, p99, max) | 1,172 (0.83, 1.33, 1.55 s) | 131 (0.83, 1.47, 1.54 s) | 743 (0.51, 0.94, 1.49 s) |
| `traces` | 81,703 | 73,405 | 76,865 |
| `refusals` | 8,105 | 7,797 | 10,679 |

- `docs/reference/protocol.md` was enough: the client's first run against a real cluster passed every judge.
- `docs/design/traces.md` named `GET /v1/traces?after=KEY`, but gave neither the entries' layout nor the key's.
  Both were worked out from a store's answers, the key by bisecting `after`, and are now on the page.
- The least proven gap between two sites' grants was 4 ms. That is a lower bound, after a round trip of
  uncertainty and 2% of drift, and it shows that the viewers who share a ticket do press on the seat's edge.
- A site that is cut off from both origins for 35 s misses no deadline, but in some seconds grants to only
  half of its viewers. That fits the 2% of a link that neighbors may spend on sharp tiles for it.
- With a store down, saving dips for about a second whenever sites try it again. The p99 of a save was 0.9 s
  in the run with site faults.

## The repeat on loopback

The auction, the site and the edge changed after the runs on separate machines (2d22615), and for a while no machines
could be had. So the check was repeated once on loopback, at dc41ceb, with the same 540 viewers and
the same judges, and with every fault of those runs that a signal or a swapped folder can stand in for, except
an empty origin and the wiping of the second store. All ten judges held, with nothing undecided.

- It is weaker evidence. It has no partition, delay, clock step or lost unsynced write, and its shorter
  `resume` times should not be read as a gain: there is no round trip to pay.
- Saving stopped for 2 to 3 s each time that all three stores were killed. The p99 of a save was 2.9 s, and
  the worst 4.4 s. Grants went on meanwhile.
- A viewer's first grant after a move came in 1.2 s at the median, 1.8 s at p99 and 3.2 s at worst (3.9 s
  on separate machines). The 3 s promise is judged on base bytes, not on grants.
- A first attempt ended before any viewer joined, because the script had issued no key for the third site.
- The client printed asyncio's "SSL connection is closed" hundreds of times during the faults. The cause
  was not traced. Its seven processes all exited with 0.

## Machines out of namespaces

Separate machines stayed out of reach, and the control with no fsync had never run. So the suite got machines of its own.

| Need | Options | Choice |
|---|---|---|
| Lose unsynced writes | Device-mapper's `flakey`; copy a loop image at the cut; ext4's shutdown call | The shutdown call, with no log flush. This machine has no `/dev/mapper`, and a copy is not one instant. It is only ever aimed at a mount point of the run's own |
| Delay | netem; a process on a TUN device | This kernel has neither netem nor `prio`. Six Python processes carry 900 viewers, since bursts pass whole |
| A silent crash | Drop packets around a killed process; delete its namespace | Delete it. The killed process's sockets would otherwise deliver their FINs after the "boot" |
| Clocks and fsync | The machine's clock, which others share; libfaketime and eatmydata; 70 lines of C | The C. It switches while the process runs, so the control differs from a real plan by one step, and its stores still open |
| Cleaning up | Undo each step in `finally`; own a PID and a mount namespace | The namespaces. After `kill -9` of a running campaign, its 25 processes and 11 loop devices were gone in 3 s |
| In CI | A short plan; tests of the machines alone | The tests, in 4 s. The shortest plan takes a minute, and fails on a busy machine |

900 viewers keep 8 to 10 of 14 cores busy, and 12 to 14 while several nodes start. More were not tried.

### What it found

- **A chunk was called saved after its viewer's delete**, and was on no store. A store that had been restarting
  during the delete took the chunk, and a peer with the tombstone confirmed it. Before, deletes were made only on a
  healthy cluster. It showed once in the first run of `upkeep`; the plan `deletes` was written to aim at it, and
  showed it for 6 of 40 viewers. Fixed in ee998f4.
- **A viewer with a full buffer waited 3.25 and 3.37 s for base bytes** after a move, in 2 of 2,706 moves of `sites`
  and `upkeep` at ba78e22. Each had been welcomed within 1 s, held 12 s of base layer from its seeks, and never stalled.
  `measures.md` would count the welcome, but `protocol.md` said that base layer flows at once. The judge was left
  alone, and the site now sends one segment at once. In `sites`, the first base bytes followed a welcome by over 1 s on 70 of
  4,604 connections before (900 viewers; at worst 3.1 s), and on none of 775 after (153 viewers; at worst 0.6 s).
- **One pair of 3,529 in `clocks` was undecided**, which fails. On one machine the sites' true clocks are known, and the
  pair was 37.7 ms apart. A site takes bids in once a tick, so one connection's anchors can be 38 ms loose at a round
  trip of 4 ms. The judge now also uses other viewers' anchors for the same site. Its rule and its drift are unchanged:

  | Record | Least gap, or overlaps: one connection's anchors | All viewers' | True |
  |---|---|---|---|
  | `clocks` | 1 undecided | 29 ms | 37 ms |
  | `sites` | 14 ms | 37 ms | 95 ms |
  | `control` | 68 proved, 741 undecided | 225 proved, 428 undecided | 430 among successive grants |

- `lumen drain` never saw the site empty, because the viewers that break the rules ignore *leave*. The manual says that it waits, so
  the plan was wrong. It now starts the drain over HTTP, and the judge asks that every honest viewer has gone.
- asyncio's "SSL connection is closed" is a write after the peer's close, which a viewer that does not read cannot avoid.

### Earlier runs

Each row is one run, from before any one commit had had the whole campaign. Runs of 900 viewers had 14 cores to
themselves, and smaller ones shared theirs. Grants never took more than 92.5% of a link.

| Plan | Commit | Viewers | Tiles | Handovers | Chunks and deletes | Least deadline margin | `resume` p99 / max | Result |
|---|---|---|---|---|---|---|---|---|
| `control` | f88c364 | 900 | 537,033 | 2,731 | 18,872 | 1.9 s | 0.94 / 0.96 s | Failed as it must: 3,886 violations of `traces`, and 225 of `one_site` |
| `sites` | ba78e22 | 900 | 2,464,049 | 8,974 | 88,088 | 0.8 s | 1.22 / **3.25 s** | **`resume` failed** for 1 move of 2,158 |
| `sites` | c4cabe7 | 153 | 431,049 | 1,495 | 15,359 | 1.4 s | 1.53 / 1.60 s | Passed |
| `backend` | c4cabe7 | 900 | 2,587,255 | 6,055 | 96,679 | 0.6 s | 1.59 / 1.64 s | Passed |
| `backend` | c4cabe7 | 153 | 441,349 | 1,001 | 16,826 | 1.4 s | 1.61 / 1.61 s | Passed |
| `clocks` | ba78e22 | 900 | 1,038,635 | 3,529 | 37,307 | 1.5 s | 1.34 / 2.18 s | Passed; an earlier judge left one handover undecided |
| `upkeep` | ba78e22 | 900 | 1,556,976 | 5,343 | 56,273 | 0.8 s | 1.69 / **3.37 s** | **`resume` failed** for 1 move of 548 |
| `deletes` | f88c364 | 51 | 45,118 | 142 | 1,848 | 0.7 s | 0.91 / 0.91 s | Passed |
| `random-1` | f88c364 | 900 | 1,665,424 | 4,817 | 57,059 | 1.5 s | 1.28 / 1.68 s | Passed |

The whole campaign then passed at c3ec63d, on its first try; [the figures](#on-one-machine) are below.
The slowest of the 2,652 moves of `sites` and `upkeep` took 1.68 s.

### Checking the two judges that changed

On one machine a site's clock is the viewers' times a known rate, so `one_site`'s bounds can be held against the truth.
In the records of c3ec63d, every grant's true start and end lay within them.

| Record | Grants | The judge | True |
|---|---|---|---|
| `clocks` | 327,307 | least gap 22 ms | 31 ms |
| `upkeep` | 493,952 | least gap 30 ms | 91 ms |
| `control` | 168,735 | 237 overlaps proved, 459 pairs undecided | 472 overlaps |

- The test of two viewers that are told different times still passed with that check removed, since the one viewer's beat
  contradicted its own bid. Now only the other viewer's can, and the test has a value on each side of the limit.
- `operations` would have passed a drain of a site with no honest viewer on it. That now fails. The record of `upkeep`
  was judged again, and held: all 240 honest viewers had left.

### Runs that said nothing

Three small runs of `control` on shared cores failed for the suite's own reasons. The first plan took no site away, so `resume`
had nothing to check. In the second the client stood still for 7 s, perhaps on a busy disk, so the record is now kept in memory.
The third met a load of 125: renewals of 6 s tickets came too late, and no overlap could be proved.

## The second time on separate machines

Twelve machines could be had again at c5bd329, after the changes to the auction, the site, the cache and the stores. No promise
broke, no judge was changed, and no run was repeated. [The figures](#on-separate-machines) are below.
Sites, backend and the control ran in that order on one cluster, and origins on a new one.

- **The control ran there for the first time.** Until then, the power cuts on separate machines were taken on trust. Of 2,947 chunks saved
  between the first lost one and the last, 7.7 s apart, 2,894 were on no store. Every other saved chunk was on all three.
- The judge looks only for a run's own chunks, so the read-backs were also compared. All 81,796 chunks held after sites were on all three stores
  after backend, which emptied each store in turn. All 163,573 held then were on all three after the control.
- **One fault proved nothing.** Backend also cut an origin's power at its end, and no site logged it, probably because the run before had warmed
  the caches. The run of origins was added for this, with cold caches, and there all three sites passed over each origin.
- The p99 of a save in backend was 6.3 s, against 4.8 s at 2d22615. It measures the outage: saving stopped for 5 to 6 s each time that all stores
  lost power, of which about 3 s passed before they were started, and 2 to 3 s in starting. The machines and their regions differed, so the two do not compare.
- The least proven gap between two sites' grants was 30 ms.

| Fault | Seen in |
|---|---|
| A site's power cuts, cuts, and pauses of 1 s or more | The timeline: its grants stop, and its viewers move |
| The pause of 0.3 s | The record: that site's beats have gaps of 0.30 to 0.45 s. Nobody moved |
| Wall clocks stepped | A site that started meanwhile stamped its log 120 s ahead. On the other machines, only the command's success |
| One store lost, paused or unable to send | The timeline: for a second, a fifth to a third fewer viewers have a chunk saved |
| All stores lost | The timeline: nothing is saved, and grants go on |
| Two registrars killed for 6 s | The timeline: no grants for 8 s, the rest of which is their start. No deadline was missed |
| An origin lost or unable to receive | The sites' logs. The timeline shows nothing, since viewers lose nothing |

## Withdrawals and steering

The judge of `revoke` and `unpublish` is not told of the faults, yet a site that is cut off from everybody cannot hear of one.

| Option | Outcome |
|---|---|
| Repeat the command until it exits with 0, and count from then | Not built. Every site would be told directly, so the nodes' own catching up would go untested |
| Run it once, and excuse only the sites that it names as unconfirmed, until the faults are over | Chosen. A site that was not running is not excused |

The 10 s count from the start of the command, not from its end. That choice found the one broken promise: on separate machines at 862f453, the run
of steering failed with 2 of its 6 shows served for 11.5 s. `unpublish` waited for a silent origin before it told any site. With one origin paused on loopback it took
11.1 to 11.8 s, and after the fix 5.5 to 6.2 s. The same run then passed at ce2d376, with 6.0 s. The command itself still takes about 20 s while an origin is silent.

Trying neighboring inputs by hand found four more faults, each fixed and tried again:

| Input | What happened |
|---|---|
| `traces delete --show` with 64 zeros | That id stands for every show, so all of the viewer's traces went |
| `traces delete` with two groups | It deleted three chunks, and said that it had found none |
| `revoke` with the composed form of a name that was sold decomposed | It succeeded, and the ticket went on working |
| A site that missed a revocation starts while every other node is down | It admitted the viewer |

- The plans `withdrawals` and `steering` passed on one machine at 862f453, once each, with 170 viewers on 8 cores.
- A site that comes back is overfilled for a few seconds. At 862f453, 240 honest viewers stood at 127, 55 and 53 about three seconds after one began to grant again, and were
  even three seconds later. At 3310e25 it was 120, 60 and 59. No deadline was missed.
- In the first runs a revoked viewer kept its unsaved chunks until it had a new ticket, which put the p99 of a save at over 30 s. It now drops them.

## Results up to version 0.3.0

### On one machine

`python3 -m conformance campaign DIR --viewers 900`, run once at commit c3ec63d, on 14 cores of a 32-core AMD EPYC
virtual machine whose other cores had other work (load 9 to 17). It took 16 minutes, and **all seven plans passed**.

`control` failed as it must, with 3,901 violations of `traces`, 3,829 of `export` and 237 of `one_site`. In the other six,
all twelve judges held with nothing undecided. Grants never took more than 91.8% of a link.

| Plan | Tiles | Handovers | Chunks and deletes | Least deadline margin | Moves | `resume` p99 / max | First grant p99 / max |
|---|---|---|---|---|---|---|---|
| `control` | 536,090 | 2,820 | 18,879 | 1.92 s | 212 | 0.89 / 0.90 s | 2.62 / 2.95 s |
| `sites` | 2,512,853 | 8,944 | 88,092 | 0.92 s | 2,133 | 1.19 / 1.68 s | 2.41 / 3.77 s |
| `backend` | 2,567,104 | 6,082 | 96,624 | 0.42 s | 212 | 1.61 / 1.64 s | 1.75 / 1.78 s |
| `clocks` | 1,053,215 | 3,526 | 37,300 | 1.53 s | 440 | 0.64 / 0.64 s | 1.56 / 3.12 s |
| `upkeep` | 1,578,717 | 5,377 | 56,268 | 1.06 s | 519 | 1.56 / 1.67 s | 2.81 / 3.90 s |
| `deletes` | 714,099 | 1,990 | 24,614 | 1.54 s | 212 | 1.04 / 1.12 s | 2.17 / 3.21 s |
| `random-1` | 1,664,669 | 4,801 | 56,957 | 1.52 s | 448 | 1.48 / 1.57 s | 2.77 / 3.59 s |

The first grant after a move is reported, not judged. [Earlier runs](#earlier-runs) has the runs
on earlier commits, and the faults that they found.

`resume` counts from the lost site's last beat, which is up to 200 ms before the fault, and times this
client's failover, not the player library's.

### On separate machines

Four runs by [the manual's commands](../conformance/README.md#on-separate-machines), each made once at commit c5bd329, with 540 viewers on three sites
of 1,000 Mbps at a byte scale of 0.1. **In the first three, the first ten judges held with nothing undecided.** Grants never took
more than 92.2% of a link.

The control failed as it must: `traces` found 2,894 saved chunks on no store, all of them saved while fsync did nothing. So these power
cuts do lose unsynced writes. It takes no site away, so `resume` had nothing to check; the other eight judges held.

| Run | Tiles | Handovers | Chunks and deletes | Least deadline margin | Moves | `resume` p99 / max | First grant p99 / max | Save p99 / max |
|---|---|---|---|---|---|---|---|---|
| Sites | 2,393,694 | 7,277 | 81,721 | 0.98 s | 1,182 | 1.10 / 1.60 s | 2.31 / 3.50 s | 0.77 / 6.95 s |
| Backend | 2,386,619 | 5,386 | 83,009 | 1.60 s | 128 | 1.53 / 1.59 s | 1.82 / 2.30 s | 6.31 / 8.53 s |
| Origins | 1,016,735 | 2,430 | 33,730 | 1.10 s | 128 | 0.95 / 0.97 s | 1.99 / 2.71 s | 0.40 / 1.36 s |
| Control | 433,207 | 969 | 14,949 | 1.62 s | 0 | | | 6.60 / 6.84 s |

| Run | Seconds | Faults |
|---|---|---|
| Sites | 215 | Sites lose power and return with the same, an empty or an old disk; pause for 0.3, 1 and 5 s; and are cut off for 5 to 7 s from viewers, the cluster or both, both ways and one way. For 24 s, every wall clock is 120 s ahead or behind |
| Backend | 215 | A store loses power twice, and returns once with an old disk. Another pauses, and cannot send. An origin cannot receive. Two registrars are killed for 6 s. All stores lose power three times, and each time another returns empty. A site pauses for 2 s. An origin loses power, which no site noticed |
| Origins | 90 | With cold caches, each origin in turn loses power for 6 s, returns empty, and has the show published again. A site pauses for 2 s |
| Control | 40 | The stores' fsync does nothing for 8 s, and then all three lose power |

| | |
|---|---|
| Machines | Twelve AMD EPYC virtual machines, one for each node and one for the client. The client, the sites and the origins had 8 cores each, the stores and one registrar 4, and two registrars 1 |
| Load | Sampled once in each of the first three runs: the client's machine was 66 to 69% busy, and no other over 22%. The client recorded no lag |
| Network | Tunnels with added delay and no limit on the rate. Sites and origins lay in three regions, 40 to 80 ms apart and 20 to 80 ms from the viewers. Stores and registrars lay in the viewers' region, so no delay was added between stores |
| A power cut | The machine is cut off from the network, its processes are killed, and its disk drops what was not synced |

Each fault shows in the timeline, the record or a node's log; [the account above](#the-second-time-on-separate-machines) says how.
The suite has run these on one machine only: `operations`, clocks that drift, a site that loses only its origins, the
loss of a region, and the plans `upkeep` and `random-SEED`. [The fleet](../docs/results/performance.md#the-fleet) has the product's own players on separate machines.

### Withdrawals, steering and an upgrade

These ran once each by the same commands, on twelve AMD EPYC virtual machines: 8 cores for the client, 4 for a site, 2 for an origin or a store,
and 1 for a registrar. The client was 30 ms from the rest. There were 340 viewers (400 in the upgrade) on three sites of 1,000 Mbps, at a byte
scale of 0.1. **Every judge held, with nothing undecided.** Grants never took more than 91.8% of a link.

| Run | Commit | Tiles | Handovers | Chunks and deletes | Least deadline margin | `resume` max | Revoked, unpublished | Latest end of a viewing |
|---|---|---|---|---|---|---|---|---|
| Disks | 862f453 | 1,151,276 | 4,306 | 39,752 | 1.61 s | 0.85 s | 24, 6 | 6.3 s; 11.8 s at a site that was cut off from everybody |
| Steering | ce2d376 | 824,242 | 3,250 | 28,663 | 1.09 s | 0.79 s | 24, 6 | 6.0 s |
| No origins | f1b0406 | 753,131 | 2,360 | 24,805 | 1.81 s | 0.87 s | 24, 0 | 3.1 s |
| Two sites | 3310e25 | 480,003 | 1,846 | 16,769 | 1.21 s | 1.01 s | 12, 3 | 3.6 s |
| Upgrade | ace4ea8 | 1,369,488 | 3,568 | 44,419 | 1.81 s | 0.74 s | | |

The last column counts from the start of the command, so it includes the start of a JVM on the client's busy machine.

| Run | Seconds | Faults |
|---|---|---|
| Disks | 150 | Sites, stores, an origin and a registrar lose power, and return with the same, an old or an empty disk. All stores lose power, and one returns empty. Sites are cut off and paused |
| Steering | 125 | `--crowded`. Sites pause, lose power and are cut off while viewers move, and the full one is drained. One origin is cut off for 26 s, and later both for 15 s |
| No origins | 100 | Both origins are down for 28 s. They and two sites restart without their revocations, one site while it is cut off. Two sites' wall clocks are two hours off |
| Two sites | 68 | One site is cut off from the cluster while another loses power and its disk. A fifth of the viewers then had only the base layer, for up to 13 s. All stores lose power, and one returns with an old disk |
| Upgrade | 158 | Every node is restarted in turn from 0.2.0, with its data, and then a site loses power. The client and the judges are those of 0.2.0 |

[The account above](#withdrawals-and-steering) has the run that failed, and its fix.

## Version 0.4.0

The checks were again written from the manual alone. Two kinds of run were made on 27 virtual machines, whose traffic goes through tunnels
and whose processors may differ by a factor of 2.

| Kind | Machines |
|---|---|
| The product's players | Ten sites of 4,000 Mbps, each with its crowd on 6 cores; three backend machines of 4; MinIO and nginx on 2 each, except in `origins-lost` |
| The suite | One for each node: 4 cores a site, 2 an origin or store, 1 a registrar. The client had 8, and was 30 ms from the rest. Sites had 1,000 Mbps |

| The suite's run | Seconds | Faults |
|---|---|---|
| Disks | 145 | `--crowded`. Sites lose power and return with the same, an empty or an old disk, pause, and are cut off. An origin and a registrar lose power. One show's traces are deleted while a store is silent, which then returns with an older disk. Another's are deleted 5 s before all stores lose power, and one returns empty; later a second does. Twelve viewers are revoked, 30 deleted, and two shows unpublished |
| No origins | 105 | The show is one that the run before unpublished, published again while both origins were stopped. After 17 s both origins lose power for 60 s. Meanwhile sites return with an empty and an old disk, and one pauses. All three stores' disks are full for 19 s, in which a show's traces are deleted for the second time. Then all lose power, and one returns with an old disk |

A show's delete needed a judge. It asks that a chunk saved before the command began is on no store, and that one first sent after it ended
is on two. A chunk in between may go either way. Only a fifth of the viewers watch such shows, so that the others still test what is saved.

### The first round, at 829d4be4

| Run | Tiles | Chunks and deletes | Longest wait for base layer after a failover | Verdict |
|---|---|---|---|---|
| `faults-amid-moves` | 4,370,513 | 37,111 | 2.82 s | Held |
| `origins-lost` | 3,166,642 | 36,306 | 1.36 s | Held, with no stall to excuse |
| `refuges-fail` | 4,436,877 | 42,017 | 4.05 s | **`resume` broke** in 10 cases of 857 |
| Disks | 1,121,302 | 34,885 | 1.04 s | Held |
| No origins | 437,081 | 27,085 | 0.98 s | Held |

- **The broken promise.** A site crashed a second after two of three registrars had. In the five cases that were read, the player dialed four sites one at a time,
  and each connection ended with no welcome. At its last chance a site that it had already tried admitted it, and base layer came 3.0 to 3.3 s after the crash.
  Nobody stalled. The simulator had passed all three scenarios, a few commits earlier. [The cause](hedging.md#wrong-guesses) was in the player.
- The longest wait also counts pauses and cuts, which `resume` does not.
- `one_site` left two of that run's 1,145,778 cases undecided. In both the player left a site that was still granting, as in a planned move. Its crowds ran up to 546 ms late.
- In that run 76 of 4,200 players dialed more often than five times and once a second. The most was ten dials in 2.8 s. The record counts an ask of a standby as a dial, and the budget does not.
- With both origins down, `lumen status` named them at every site, and each full disk too. It also named healthy neighbors as sources that fail.
- `traces delete --show` took 2.5 s, on full disks too, and 12 s while one store was silent.
- nginx's machine sent up to 1.19 Gbps, which is about all that its network carries. No site's machine passed 0.65.

### The second round, at c991c6d4

The scenarios, seeds and faults were the same, on new machines, and `one-site-short-of-cpu` was added. Two nginx machines of one core replaced the one of two,
so that no machine carried over 0.66 Gbps. Nothing was run twice.

| Run | Tiles | Chunks and deletes | Resumptions | Longest wait for base layer after a failover | Verdict |
|---|---|---|---|---|---|
| `faults-amid-moves` | 4,412,022 | 37,111 | 540 | 3.00 s | Held |
| `one-site-short-of-cpu` | 3,706,870 | 35,757 | 650 | 1.91 s | Held |
| `origins-lost` | 3,196,582 | 36,306 | 722 | 2.05 s | Three stalls, of 0.41 s in all, were excused |
| `refuges-fail` | 4,421,710 | 42,012 | 913 | 3.82 s | **`base_deadline` broke** 51 times, with 19.1 s stalled in all |
| Disks | 1,117,692 | 34,871 | 465 | 1.12 s | Held |
| No origins | 449,431 | 27,158 | 302 | 0.91 s | Held |

- **In `refuges-fail`, `resume` now held, and deadlines were missed instead.** Of the 51, 43 were first frames, up to 1.24 s late; the other eight were not traced.
  All 43 viewers joined between 37.5 and 42.7 s, at the site that had been wiped at 30 s and listened again at 34 s. It was dialed about 230 times a second from 35 to 39 s,
  and welcomed nobody from 39 to 43 s. Its machine, which also ran those viewers' crowd, was over 90% busy. In the five cases that were read, the player dialed other sites
  after 1.0 to 1.2 s, and their welcomes took another 0.7 to 1.0 s. One run on each commit cannot say whether the change to the player or a slower machine made the difference.
- **The excuse in `origins-lost` hides a fault.** Two of the three stalls were first frames, 0.15 and 0.26 s late. Each viewer was turned away by a draining site, dialed one that
  was being cut off, and waited 1.6 to 1.7 s before it dialed another. Base layer then came within 0.3 s. With an origin running, the same wait would be a violation. The third was not traced.
- The site on one core held at most 409 of its 2,000 viewers, and the rest played at its neighbors.
- `lumen status` still named healthy neighbors as failing sources while the origins were down, and a show's delete took 13 s while a store was silent.

### The third round, at 516baaef

First the suite's blind spots were closed. Each new judge rejects spoiled records in the unit tests.

| Blind spot | Now |
|---|---|
| Viewers all joined in the first 3 s, at position 0 | `play --scattered`. `local` and the campaign's plans do not use it |
| Sharp tiles could stop in mid-run unseen | `sharpness`, with a limit of 8 s that was set before any run. Only the command `judge` applies it |
| It never plays the product's players | It still does not. `lumen stage play` does, and `lumen check` judges them |
| Backups and viewing records were new | `backups` and `viewings`. `refusals` tries the two lesser credentials, and a ticket that opens tomorrow |

The machines were like those of the second round. `second-blows` is new, and had never been simulated or played. Each run was made once, and
all but `origins-lost` played from MinIO and nginx. **No promise was broken, and nothing was excused.**

| The product's players | Viewers | Tiles | Deadlines | Chunks | Resumptions | Longest wait for base layer after a failover | Undecided |
|---|---|---|---|---|---|---|---|
| `refuges-fail` | 4,200 | 4,415,752 | 195,757 | 42,004 | 840 | 3.15 s | 0 |
| `origins-lost` | 3,800 | 3,186,123 | 168,399 | 36,306 | 668 | 1.02 s | 1 |
| `faults-amid-moves` | 4,140 | 4,443,926 | 171,264 | 37,111 | 493 | 2.98 s | 0 |
| `second-blows` | 4,160 | 2,791,552 | 181,843 | 38,752 | 607 | 5.03 s | 0 |

- The slowest start was ready to play in 1.24 s, of the 2 s allowed. `refuges-fail` had missed 51 deadlines in the second round; one clean run does not show that it never will.
- The longest wait also counts moves that follow no crash, which `resume` does not judge. Those over 3 s were not traced.
- The undecided case, of 1,098,206, is a move from a site that was still granting. The first grant of the new site arrived 137 ms after the last of the old, but the bid that anchors the old site's clock was over 400 ms old.
- **`second-blows` held with poor quality.** 43.5% of the view had only the base layer, and the mean was 33.8 dB. Viewers left a site that had no fault 1,121 times, against at most 2 in the other runs.
  Clearings took up to 786 ms. MinIO's machine and both of nginx's were 96 to 100% busy throughout, under four shows with scattered playheads. That is the likely cause, but no run separated it from the faults.

The suite's own client then played 390 viewers, and 36 more that were deleted or withdrawn, for 145 s with `--crowded --scattered 120`. Sites lost power and returned with the same, an empty and an old disk,
paused, and were cut off both ways and one way. An origin, a registrar and single stores lost power. A backup was asked for 3 s before a store lost power, and restores followed every 10 s. All stores lost power twice;
one returned with an old disk, and then another with none. One show's traces were deleted before the backup and one after it. At the end all stores were emptied, and the backup restored.
**All fifteen judges held, with nothing undecided.** The client itself ran late six times, by up to 2.1 s.

| Judge | Cases | Figure |
|---|---|---|
| `tile_bytes` | 882,152 | |
| `one_site` | 3,070 | least gap 38 ms |
| `base_deadline` | 27,043 | least margin 1.08 s |
| `resume` | 398 | at most 0.77 s |
| `traces` | 27,772 | slowest save 11.2 s |
| `withdrawals` | 52 | latest end 8.3 s |
| `show_deletes` | 1,202 | |
| `backups` | 7,642 | 6,369 chunks came back, and 1,269 deleted ones did not |
| `viewings` | 303 | |
| `sharpness` | 276 | longest gap 3.5 s |

In a second run, `lumen restart` took all eleven nodes through in 81 s under the same number of viewers, a pause and a partition, and exited with 0. **That run has no verdict:** the machines were lost before its record was judged.

On loopback, with no fault and once each: `revoke --show` ended only that viewer's ticket for that show; a ticket sold in advance worked only within its life; and a restore refused a damaged and a shortened backup with status 2.
Connections that were refused, or that closed before their first bid, had left no viewing record seconds later.

### The fourth and fifth rounds, at ba0d5c28 and 1a43b0e8

Until then no run on separate machines had had real video, expiry, lossy viewers, edges of two cores, or an upgrade to 0.4.0. These runs have them, with steering on.
The product's players and the suite's viewers shared each cluster, so both checkers judged the same faults. The nodes, `lumen crowd` and the suite were started by hand, and `lumen stage finish` was given the faults' true times.

| | |
|---|---|
| Machines | 17 virtual ones. Six sites had 2 cores each. Three backend machines of 2 cores each had a registrar and a store, and two of them an origin. MinIO had 2 cores, two nginx caches 1 each, the suite 6, and four crowds 14 in all |
| Network | Tunnels, which use the machines' own cores. An edge's process had only about half of its machine's busy time. Links were not shaped |
| Players | Two thirds were 15 ms away, and a sixth 120 ms. A sixth were 40 ms away, in packets of 1,460 bytes, of which 1% were lost each way. The crowd added 2 to 20 ms. They joined throughout |
| The suite's viewers | 30 ms away, `--crowded --scattered`. In *video* they lost 1% each way too |
| Sites' links | 2,500 Mbps at a byte scale of 0.1. In *expiry*, 1,000 Mbps. In *video*, 250 Mbps at real size |

| Run | Seconds | Faults |
|---|---|---|
| Moves | 112 | While viewers are steered, hosts pause, lose power and are cut off one way. A site is drained; within 5 s one neighbor loses power, the site pauses, another neighbor is cut off from the cluster, and the site crashes. A backend machine loses power, a cache crashes, and MinIO pauses for 5 s. The fullest site loses power while a registrar pauses. All three backend machines lose power for 9 s. Sites and stores return with old and empty disks |
| Upgrade | 150 | Every node goes from 2403b92 (0.2.0) to the new build, in the manual's order. Meanwhile the other origin and a second registrar pause, three sites and a backend machine lose power, and sites are cut off. One site crashes in its drain. One store returns empty, and one with a disk that 0.2.0 wrote. Shows lie in the origins' folders, since 0.2.0 has no object storage |
| Video | 95 | A film of 1920 x 960 with sound, from ffmpeg's test source, 13 s long and repeated. Sites pause, lose power and are cut off, also amid a drain. MinIO crashes, and a cache pauses. Stores return with an old and an empty disk. Four viewers are revoked |
| Expiry | 118 | Traces are kept for 43 s. One store pauses, one is cut off, and two return empty in turn. The third's wall clock is then 200 days ahead for 11 s. A site loses power. The suite alone played |
| Four cores | 112 | *Moves* again, on sites of 4 cores. Also a backup and restores, a show's delete, six revocations and an unpublishing. At the end all stores are emptied and restored |

Each run was made once on each commit. **At 1a43b0e8, every judge of both checkers held, with nothing excused and nothing undecided.**

| Commit | Run | Players | The suite's viewers | Tiles | Deadlines | Missed | Longest gap in sharp tiles | Verdict |
|---|---|---|---|---|---|---|---|---|
| ba0d5c28 | Moves | 1,700 | 258 | 2,058,052 | 140,931 | 3 | 14.0 s | **`base_deadline` broke.** `sharpness` failed for 11 of 168 viewers, and `refusals` for 4 probes |
| ba0d5c28 | Upgrade | 1,500 | 224 | 3,437,555 | 154,001 | 0 | 9.2 s | **`sharpness` failed** for 7 of 144 |
| ba0d5c28 | Video | 150 | 55 | 386,208 | 12,433 | 0 | 3.9 s | Held |
| 1a43b0e8 | Moves | 1,700 | 258 | 2,772,642 | 140,928 | 0 | 4.3 s | Held |
| 1a43b0e8 | Upgrade | 1,500 | 224 | 3,649,195 | 154,012 | 0 | 4.1 s | Held |
| 1a43b0e8 | Video | 150 | 55 | 393,268 | 12,432 | 0 | 4.8 s | Held |
| 1a43b0e8 | Expiry | 0 | 360 | 688,512 | 20,055 | 0 | 3.4 s | Held. All 5,593 chunks that were due had gone |
| 1a43b0e8 | Four cores | 1,700 | 257 | 3,100,708 | 140,924 | 0 | 6.2 s | Held |

- **The three misses were joiners**, late by 7, 78 and 293 ms, while one or two sites were down and the other machines were nearly out of CPU. Two sites hung up on one of them, and at a third it waited
  0.8 s for its first base layer and 1.1 s for its second. Sites granted nothing for up to 7 s on end. The way in which [a site that is short of CPU](redirect-storm.md) treats newcomers changed between the commits, but so did the
  machines, whose speed may differ by a factor of 2. One run on each cannot tell which made the difference.
- In *moves*, 41.6% of the view had only the base layer at the first commit, 28.9% at the second, and 22.7% on four cores. That includes 15 to 18 s with no registrars.
- **The four failed probes were the suite's fault.** With six distant sites, its calls for tickets held its one thread up for 7 s, and tickets of 6 s expired unused. They now run on other threads. No limit was changed.
- At 1a43b0e8 the players' longest wait for base layer after a failover was 4.8 s, with no stall. `resume` held, so none that long followed a crash. The most common long gap was at a site that could send but not hear; the others were not traced.
- After all three backend machines had lost power, saving resumed 15 to 18 s after their start. Up to three cold JVMs shared two cores, and one store was empty.
- At 1a43b0e8 the least margin of the suite's viewers was 0.69 s, and the least proven gap between two sites' grants 14.5 ms. In *four cores* the suite's client ran late seven times, by up to 2.2 s, and crowds ran up to 0.4 s late.
- The new judge `expiry` found a fault in a rehearsal on one machine: [chunks outlived their time](backup-and-expiry.md#disks-that-are-replaced) once two disks had been replaced.

### The code against what it relies on

| Relied on | Found |
|---|---|
| `TCP_INFO`, pacing and `SO_BUF_LOCK` | No mismatch. Every offset and constant equals that in the kernel's headers. The delivery rate may be limited by the application, and is used only as a lower bound |
| ffmpeg | A spherical tag's yaw, pitch and roll are turns that a player must apply. The packager dropped them, so a film from a tilted camera stayed tilted. It now turns the picture, but not ambisonic sound. The signs follow ffmpeg's reference, and were not compared with a real camera's file |
| OkHttp | An application's interceptors also see WebSocket calls, so its logger got the URL with the ticket. A dispatcher runs 64 calls, so of 70 sockets on one transport, six never connected. Both were fixed |
| WebCodecs | A decoder may give any pixel format, and the viewer takes only I420 and NV12. Firefox is reported to give BGRX (Mozilla's bug 1969762), so real video would not play there. [Mended later](bugs/other-pixel-formats.md) |

## Not done

Full-size sites with the suite's viewers. On separate machines: the browser's player, players of earlier releases, an upgrade from 0.3.0, dropouts, and a store that serves wrong bytes. The client keeps no standby, and the suite has one group of stores. Drifting clocks, and so the control for `one_site`, have run on one machine only.

## Mistakes

- The first client aborted a TLS connection from within asyncio's own read callback, and wrote to it
  afterwards. That filled the output with warnings, and did not touch the record.
- A first run that passes says little about the judges. Hence a spoiled record for each, with values on both
  sides of each limit, and the rule that a judge with nothing to check fails.

## The verdicts at c991c6d4

| Run | Viewers | Deadlines | Missed | Verdict |
|---|---|---|---|---|
| `faults-amid-moves` | 4,140 | 171,264 | 0 | Held |
| `one-site-short-of-cpu` | 4,200 | 164,885 | 0 | Held |
| `origins-lost` | 3,800 | 168,399 | 3 | Held only because stalls are excused while no origin runs |
| `refuges-fail` | 4,200 | 195,733 | 51 | **`base_deadline` broke** |
| Old and empty disks, deletes and withdrawals | 444 | 35,354 | 0 | Held |
| No origins, full disks and a show published again | 430 | 28,331 | 0 | Held |

## The control's deletes

The plan `control` had lost its deletes, because a purge while syncs do nothing tears a store's manifest, and the store then rightly refuses to start. They are back, and begin after the power cut.

In two runs on four cores, with 120 and 68 viewers, all stores started again, `purge` and `viewings` held, and `traces`, `export` and `one_site` failed as they must. Neither run passed, since `base_deadline` and `recovery` failed too. Four cores are too few for eleven nodes: in the second run a store took 18 s to start, and the client itself ran up to 1.6 s late.

## The whole campaign at f5b14bdd

Each plan was played once, with 540 viewers on 12 cores of a machine whose other 20 were busy. The client itself ran up to 1.5 s late. Nine plans passed, `control` and `deletes` among them, and four failed:

| Plan | Judge | What failed |
|---|---|---|
| `upkeep` | `operations` | [`warm` gave up](bugs/warm-gives-up-on-restart.md) when its site crashed |
| `withdrawals` | `withdrawals` | Four viewers [were served](bugs/revoke-waits-for-silent-origin.md) for up to 1.2 s too long |
| `steering` | `one_site` | One of 2,588 handovers could not be proved apart. Its bounds, 50 and 92 ms wide, overlapped by 1 ms |
| `erasure` | `purge` | The search of the third store found no chunk at all, so it proved nothing |
