# Why a region that is short of CPU stormed

**Problem.** `faults/region-collapse` held on idle cores, and [stormed on a busy machine](late-starts.md#old-against-new) with 26 dials a viewer. The guess was that late players multiply their dials.

## Who storms

One run each, of `ba0d5c28`, on a machine with other work. The first and last did not compile every branch. Dials include asks.

| Who is short of CPU | Most that the crowd was late, ms | Missed | Dials a viewer |
|---|---|---|---|
| The crowd, on three cores | 2,832 | 3,356 | 3.4 |
| The edges, at a load of 24 | 703 | 522 | 6.7 |
| The edges, at a load of 72 | | 1,324 | 9.5 |

So the guess was wrong: late players miss deadlines, but do not storm. The edges did, in three ways.

1. **Sites sent newcomers to each other.** A site closed a caller before TLS if a neighbor had room at that moment. All four were equally short, and each had room now and then.
   A prompt close does not count as a burden, so a viewer went round once a second: one dialed 18 times in 12 s before it was served.
2. **A join that took over 600 ms cost up to four handshakes.** The player dials every site at its last chance, and hung up only once its buffer was safe. By then they had all been paid for.
3. **The compiler took a quarter to a third of each core for the whole run.** Compiling every branch had been switched on after the last idle runs.

## What was kept

| Change | Measure | Before | After |
|---|---|---|---|
| A site that is short of CPU offers its neighbors' newcomers no room, and room counts only after 5 s without a break. So no two sites close callers for each other | Dials a viewer in a simulated cold join, 32 times slower | 3.8 to 4.2 | 3.1 |
| A try for home, or a steered move, dials once | Dials a viewer, simulated, three seeds | 3.1 to 3.8 | 2.8 to 3.5 |
| A site says that it is short of CPU for as long as it asks for fewer messages. A player that hears so hangs up on all other dials but one, and awaits two sites at most | Missed, simulated, four seeds together | 88 | 31 |
| Only edges of four cores or more compile every branch | Core-seconds of compiling in the 24 s after a join begins, one run | 7.8 | 4.8 |
| Rehearsals give way to callers whom the site cannot yet admit, and have one thread of each kind on one core | Viewers back at the restarted site at the end, real | 142 to 183 | 509 to 759 |

"Simulated" is a twentieth of the region at `--cpu-slowdown 22`. The last row has all the changes together. The first change alone made the simulated region worse, with 86 missed against 39 in three seeds, since a queue that is served in order pays for every dial. The third makes up for that.

Real runs of `./lumen run scenarios/faults/region-collapse.yaml`, alternating, alone on 32 cores. The first run was kept waiting for its host's cores for 29 s in all, and the others for 1 to 6 s.

| Build | Missed | Late resumes | Dials a viewer | `resume_ms` p99 | `mean_db` at 20 s | At 40 s | At 46 s | At 49 s |
|---|---|---|---|---|---|---|---|---|
| Before | 1,346 | 328 | 7.11 | 6,163 | 31.5 | 32.8 | 33.7 | 33.5 |
| Before | 0 | 0 | 2.14 | 1,914 | 35.5 | 34.5 | 34.7 | 33.5 |
| Before | 0 | 0 | 2.05 | 1,371 | 35.8 | 34.4 | 35.0 | 34.2 |
| **After** | 0 | 0 | 2.00 | 1,480 | 36.0 | 34.8 | 35.8 | 35.7 |
| **After** | 0 | 0 | 1.90 | 1,335 | 35.9 | 34.9 | 35.7 | 35.7 |
| **After** | 0 | 0 | 1.79 | 1,423 | 35.9 | 34.7 | 35.6 | 35.6 |

The site is restarted at 30.4 s, and on one core listens 3 to 4 s later. Quality is back within 0.3 dB at 46 s, so the goal of 10 s is **missed** by about 6 s.
On the busy machine, at a load of 56, the site's changes alone gave 363 missed and 4.8 dials a viewer. Edges that lack the CPU still miss deadlines.

## What was not kept

Missed deadlines are of the simulated region, in four seeds. Late starts are of 13,871 joins in stormy schedules whose viewers are replaced every 4.5 s.

| On hearing that a site is short of CPU | Missed | Late starts |
|---|---|---|
| Do nothing | 88 | 7 |
| **Keep one other dial** | 31 | 5 |
| The same, on a standby's word too | 31 | |
| The same, and keep that dial as the standby | 41 | |
| Hang up on all, and await one site at a time | 8 | 11 |

The last is best for a region, but a site that dies just after it has answered then costs a deadline.

With even less inlining and a compile queue that never forgets, one run of a single edge collapsed, at a load of 141. The quick compiler alone took two fifths more CPU for serving and clearing, once warm.

## Twice too many

A newcomer's second segment used to wait for its first link report, which a full site reads late. One whose start was overdue then played a moment and stalled. A site that is short of CPU now lets two segments queue for it.
In the simulated twentieth of `twice-too-many` about 148 fit: offered so many, the edges miss nothing.

| Four seeds | Began | Never stalled |
|---|---|---|
| One segment may queue | 140 to 146 | 127 to 139 |
| The same, full at 170 ms of lateness in place of 200 | 138 to 144 | 130 to 136 |
| The same, full at 240 ms | 143 to 146 | 130 to 133 |
| **Two may queue** | 141 to 145 | 136 to 141 |

That is 92 to 95% of what fits. On a busy machine, one real run before that change let 5,721 of 8,000 in, and 5,303 never stalled. One after it let 6,260 in, and 5,574 never stalled.
That is 93 and 89% of those who began, so the gain is not shown on real edges. What fits there has not been measured by itself.

## Two cores

These runs were on 16 cores beside other work, at a load of 22 to 40. `ordinary/site-crash-two-cores` missed nothing in two runs. `faults/cold-join-with-neighbor` missed 0, 1,176, 730 and 0 deadlines, and 1,214 on cores that it shared.
`ba0d5c28` missed 245 and 0. The new rule stops a site from closing callers once the rush has reached its neighbor too, which may cost here. The runs are too few and too noisy to tell, and none was on an idle machine.

## On separate machines

One run of `machines/one-down-one-paused`, on five machines of 8 cores with the crowds beside their sites, missed none of 565,501 deadlines. One viewer of 9,200 left a site that had no fault. It was made before the change above.

Three later pairs of `cold-join-with-neighbor` ran in turn on 30 cores, with a test suite on the other two. `820eaa15` missed 859, 0 and 0, and `ba0d5c28` 7, 1 and 0. The first run began just as other work ended.
So the goal of none is **missed**, and the new rule is not cleared.

## Five pairs on idle cores

`cold-join-with-neighbor` was run in turn at `ba0d5c28` and at `2959f1f0`, on a virtual machine of 32 cores that did nothing else.

| Version | Missed deadlines | Ready to play, p99 in ms | `worst5_db` | Longest `regrant_ms` |
|---|---|---|---|---|
| `ba0d5c28` | 1,155, 0, 708, no result, 0 | 5,252, 1,205, 2,833, 1,089 | 20.0, 31.3, 26.7, 29.9 | 1,277, 147, 237, 223 |
| `2959f1f0` | 53, 0, 0, 0, 0 | 2,036, 1,126, 1,219, 898, 1,038 | 29.8, 30.9, 30.0, 31.3, 30.5 | 424, 395, 389, 396, 377 |

In the first pair the machine's host withheld 88 and 21 s of CPU. The fourth old run ended after 6 s, and its output was not kept.
The old version misses as badly as the redirect rule was suspected to, so the rule was not the cause. [Sharp tiles that crowded out handshakes](bugs/newcomers-wait-behind-sharp-tiles.md) were.
