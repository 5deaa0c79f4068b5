# The outside check of 0.7.0

The product's tests were written with its code, and mostly try one feature at a time. So a model tester that had written none of the product listed what the goals and the manual promise, recorded what clients send and get back while nodes fail under load, and judged those records.

- **Promised:** [`PROMISES.md`](../conformance/PROMISES.md) has each promise with its judge, or says that it has none.
- **Recorded:** every message that a viewer gets, every sale, denial and command with its answer, every try of a ticket at a door, and every tile and base frame that the Java player displays. [The suite's page](../conformance/README.md) has the commands.
- **Machine:** six cores of a 32-core virtual machine whose other cores were busy. That carries 270 viewers, which is half of the campaign's default. The sites' links shrink with the audience, so they are as full.

## Where the new features meet

| Meeting | Story of the shop check |
|---|---|
| The gate and a restore | `gate` |
| Shares and an edit of the map | `shares` |
| The mirror and an unpublishing | `mirror`, and `undo` with restores |
| A long GOP and a failover | `terms` |
| A switch of cameras and a revocation | `terms` |

At first no story unpublished a show that a site was still copying, or played from the mirror alone, so `mirror` was added. Five of the shop's judges had never been shown a bad record: `displays`, `pictures`, `links`, `groups` and `steps`. `test_watching.py` now does that, and all five rejected what they should.

## What it found

| Find | How it showed | Cause |
|---|---|---|
| [Warming waited for full owners](bugs/warming-waits-for-full-owners.md) | `upkeep`: `warm` took 32.7 s of the 17 that it may, and 29.3 s at d8a167d13 | Its progress halted for 3 s at a time, while the other sites gave 3 MB of 235. Each batch waited for owners that had no link to spare, and then went round them for only 0.5 s. After the fix it took 13.6 s |
| [A switch of cameras could stall](bugs/camera-switch-stalls-or-outlasts-refund.md) | `terms`: one of twelve players stalled for 2.6 ms, just after a switch at a segment's end | The switch asked whether the next segment had come, and not whether it could be decoded yet |
| A refunded viewer played on for 10.4 s, of the 10 that the judge allows | `terms`: it switched cameras every 4 s, with one site down. No site served it meanwhile | Each switch made the player forget that sites had refused its ticket, so it played out its buffer |
| A prepared player was charged a stall | `terms`: four players, for 0.5 to 19 ms at their first frame | [Found separately too](bugs/prepared-player-stalls-at-start.md) |

All four are fixed. The second and third depend on timing, so one good run of `terms` says little; the fixes have tests of their own in virtual time.

### One that is open

In `gate`, a backup from before the upgrade is restored, the log is rebuilt with `--skip-silent`, and the skipped site returns with two later deletes of traces. `upgrade finish` then exited with 3 in five runs of seven, and with 0 in the others. It said that the stores hold chunks of those two viewers and lack their deletes, and that `control lost` would list that.

The deletes did take effect: the export a few seconds later had neither viewer, and every other judge held. By the code, the site can hand its deletes back only once the gate is passed, and the command reads the stores at once after it, so the two race. It should wait for the nodes that have something to hand back. That was found too late to change, and the story still demands status 0. In three of those failures the command was run again at once, and exited with 0. Its stale note stayed in `control lost`.

## The runs

Each was played once on each commit that is named.

| Commit | Played | Outcome |
|---|---|---|
| 543747f15 | The plan `upkeep` | **Failed** `operations` |
| 543747f15 | The plans `steering`, `machines`, `owners`, `erasure`, `random-1` and `withdrawals` | Passed |
| 543747f15 | The story `terms` | **Failed** `denials` once in 2,288 tries, and `displays` for five players |
| 543747f15 | The stories `groups`, `shares`, `undo` and `gate` | Passed |
| 16342b720 | The plans `upkeep`, `control`, `sites`, `flapping`, `clocks` and `deletes`, and the story `mirror` | Passed |
| 16342b720 | The plan `backend` | **Did not finish.** After a power cut its three stores took 14 to 17 s to start, and the emptied one had not caught up when the next disk was due to go, at 19 s |
| 5232c7800 | The histories `one-down`, `two-down`, `chaos-plans`, `lost-disks-plans`, `restores` and `upgrade-folder` | Passed |
| 9ebb73025 | The other nine histories | Passed |
| 9ebb73025 | The stories `terms` and `mirror`, and `undo` with seed 2 | Passed |
| 9ebb73025 | The story `gate`, with seed 2 | **Failed** `steps`, by [the open bug](#one-that-is-open) |

## After the last change

These ran on f9c1e91e5, whose code is the release's. `backend` had 14 cores to itself, the other plans seven, and the stories six.

| Played | Outcome |
|---|---|
| All 13 plans, with 270 viewers | Passed. In `control`, the three judges that must fail did |
| The stories `terms`, `groups`, `shares`, `mirror` and `undo` | Passed |
| The story `gate` | **Failed** `steps`, by the open bug. So did three of four more runs, with seeds 3 to 6, which added a second `upgrade finish`; those three shared the cores, with four or five each |
| The histories `one-down`, `chaos-plans`, `restores` and `upgrade-folder` | Passed. The other eleven were not repeated |

The twelve plans other than `control` gave these figures, with no violation and nothing undecided. In some of them the client itself ran late, by up to 1.4 s.

| Promise | Checked | Closest |
|---|---|---|
| 1 | 5,645,847 tiles and base layers | |
| 2 | 137,142 sums of a link, and 19,549 cases of one site at a time | |
| 3 | 184,572 deadlines | 0.48 s early |
| 4 | 180,260 cases of chunks | |
| 5 | 2,098 resumes | 2.65 s |

`warm` took 14.0 s of its 17. The campaign's default of 540 viewers was not played, nor were separate machines, and no judge watches the browser.

## A wrong turn

The first `mirror` kept the origins narrow to the end, at 2.4 Mbps in all after the byte scale. `publish --wait` then did not end in 90 s. The manual promises no time for it, and at that scale a segment's index is five times its base layer, so the story now widens the origins first.

That leaves one thing unexplained. In a rerun with a site that had just restarted, the origins sent 19 MB while the sites' mirrors grew by about 8 MB. A later run sampled every node, and there all that the origins sent reached a disk, but in that one the origins were wide again by then.
