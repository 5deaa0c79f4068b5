# The mirror of base layers

**The problem.** A base layer was fetched when a viewer needed it, over a link that all sites share. When that link is narrow, a rush or a failover makes the fetches late. Players then dial more sites, and each of those fetches the same again. Two bugs of this kind stayed open after many rules against them: [a rush](bugs/narrow-origins-stall-near-the-limit.md) and [a second fault](bugs/second-fault-behind-narrow-origins.md).
No rule can help much. In the next target a site has 20 Mbps of origin, which carries 15 base layers, for 833 viewers. The base layers must be in the fleet before anybody asks.

**The decision.** Every edge keeps the base layer of every show on sale, as far as 40% of its disk allows. [The manual](../docs/design/owners.md#the-mirror) has the rules. It replaces the placing of the base layers that an edge owns for its region, which is now its first step.

## What it gains

All is simulated. *Cold* sites start empty, and *mirrored* ones start as the mirror leaves them.

| Case | Cold | Mirrored |
|---|---|---|
| Four viewers join four shows in one second, behind origins of 1.3 times their rate with no `link_mbps` | 8.8 s stalled, as the mean of 16 seeds | 0 s, in the test's seed |
| The two schedules of a second fault | both fail | 0 of 16 plays fail |
| 44 schedules that bugs name, 4 draws each | 64 plays fail | 45 |
| Of those, with a stall in mid-play | 7 | 1 |
| Of those, with a late start that is due to no dropout or slow core | 12 | 2 |
| `scenarios/narrow/lost-region.yaml`: 2,545 of 10,000 viewers lose their region, and a fifth have thin links | 0.1 s stalled | 0 s |
| There, the slowest first base layer after the loss | 2,461 ms | 1,345 ms |
| There, the slowest first grant | 3,218 ms | 1,643 ms |

In the lost region the cold run is of the product of `06140673`, whose sites hold their own viewers' shows. The picture is the same in both, at 29.9 dB in the worst 5%: a refugee's sharp tiles are still far away.

Twelve empty edges, with 20 Mbps of origin each, fetch four shows with 1.00 copies from the origins, with or without `link_mbps` (`MirrorStoriesTest`).

### Random schedules

These are tame schedules from seed 3,100,000,000, by `lumen simulate --random N --tame`. The old product is that of `06140673`, on the [new draws](one-way-to-measure.md). The new is commit `8cfa4b6f` with `--mirrored`, and also has the fixed shares of a site's machines.

| Cause | Old, 5,000 plays | Old, the first 2,200 | New, the same 2,200 |
|---|---|---|---|
| Late start, in a dropout | 12 | 7 | 2 |
| Late start, on edges of one core | 28 | 12 | 7 |
| Late start, for another reason | 11 | 4 | 0 |
| Stall in mid-play | 8 | 4 | 0 |
| Late resume | 1 | 1 | 2 |
| Undecided | 0 | 0 | 0 |
| Plays that fail | 55 | 25 | 10 |

The aim was 10,000 schedules with no late resume, and there was CPU only for these. The late resumes are [a bug that is open](bugs/unnoticed-crash-resumes-late.md). Wild schedules were not played.

A schedule ends before the mirror begins, so without `--mirrored` its sites are as cold as before. On the first 850 seeds, and with the cushion too, 8 such plays fail against the old product's 10. Of those, 1 against 2 stall in mid-play, and 0 against 0 resume late. That shows no harm, but so few plays could show only a gross one.

### Fresh schedules on release 0.7.0

These follow each other from seed 3,400,000,000, by `lumen simulate --random N --tame --mirrored`. The product changed twice on the way. The second column was played just before a rebase onto deletions of unused code.

| Cause | `543747f15` | `afa4d3558` | `1bc8e6cbc` | All |
|---|---|---|---|---|
| Plays | 1,500 | 1,000 | 1,500 | 4,000 |
| Late start, in a dropout | 2 | 0 | 2 | 4 |
| Late start, on edges of one core | 5 | 1 | 2 | 8 |
| Late start, for another reason | 1 | 0 | 0 | 1 |
| Stall in mid-play | 2 | 0 | 0 | 2 |
| Late resume | 0 | 0 | 1 | 1 |
| Undecided, or another promise broken | 0 | 0 | 0 | 0 |
| Plays that fail | 9 | 1 | 5 | 15 |

One play has two causes. That is 0.4% of plays, against 0.5% above and 1.1% for the old product, on other seeds. The columns differ by no more than chance would make them. **The aim of 10,000 with no stall in mid-play and no late resume is missed.**

- The two stalls are [a new open bug](bugs/storm-stalls-in-mid-play.md). No change was aimed at them, so the later zeros are no sign of a fix.
- The late resume, of 3.07 s in schedule 3,400,005,978, waited 2 s for its welcome at [an edge of one slow core](bugs/slow-cores-are-late.md).
- The other late start, in schedule 3,400,002,786, was at a machine that took 1.4 s to bring the first segment, among others that failed.

Then 1,750 more were played at `1bc8e6cbc` without `--tame`, in runs of 250 from seed 3,500,000,000 and each 500th after it. None of the 875 wild ones failed. Of the 875 tame ones, two started late, one of them on one core. Schedule 3,500,002,142 resumed after 3.12 s with no stall, as [its move met a crash](bugs/unnoticed-crash-resumes-late.md). So in all, 18 of 4,875 tame plays failed, 14 of them by a late start.

### The next target

A tenth of `scenarios/next-target.yaml` was played once, mirrored: 20,000 viewers on 24 uneven sites, 1,000 shows, and 20 Mbps of origin for each site. When 6,680 viewers lost their region, nobody stalled, and the slowest had a base layer after 1,427 ms. The full size was not played.

## Choices

| Question | Chosen | Why not the other |
|---|---|---|
| A setting for the quota | None. It is 40% of what pins leave | Eviction already spares base layers up to half of a disk, and a second number would have to agree with that one. A fleet with 1,000 shows needs 3.3 TB an edge, where 1.3 would do with a setting; the rest holds sharp tiles |
| May a warming take the mirror's room | Yes | An order is the operator's word, and `warm` promises 97% of the disk |
| Copies in a site of several machines | Its own part first, and then all that fits | Exactly two would need a second lottery, and would leave a sibling's fetch on the way of most starts |
| When it begins | A minute after an edge starts, as placing did | A restarted edge is taking its viewers back. It also keeps short runs and tests of cold sites cold |
| Does `publish` wait | Only with `--wait` | A long show takes minutes behind narrow origins, and sales do not wait either |
| A site's list of refuges | Unchanged; only the router's refuges put holders first | That list is one message for all viewers, whatever they watch |

Three things went wrong on the way.

- The router counts a site's shows, to keep a new show from crowding it. Mirrored base layers were in the same list, so every site would have looked crowded. One more entry now counts them, in a form that 0.6.1 passes over.
- One file that hung at both origins made both count as failing, and the mirror waited for them to work again. With no viewer, nothing would ever have asked them. It now sends one fetch a second then.
- An emptied folder was noticed only at the hourly survey, unless a show in it was pinned or read. The look that comes every 30 s now notices any show's folder that is gone.

## The rules for narrow origins

The plan was to delete about 700 lines of these, now that the base layers are at hand. But a show that is new, or does not fit, is still cold, and must do no worse. So each group was switched off by itself, in cold fleets of four sites behind origins of 1.3 to 1.5 times the base rate.
The *rush* is the one above, over 16 seeds. The *premiere* has 24 viewers, over 4 seeds. Figures are mean seconds stalled.

| Switched off | Rush, with `link_mbps` | Rush, without | Premiere, without | Outcome |
|---|---|---|---|---|
| Nothing | 0.71 | 8.76 | 0 | |
| Asking again when a deadline comes nearer | 0.63 | 8.76 | 0 | **Deleted** |
| Asking two far origins at once | 0.71 | 8.76 | 0 | Kept. Without it, a site that starts before its origins waits out a ping |
| Hurrying the fetches of a lost site's viewers | 0.71 | 8.76 | 0 | Kept. `LateFetchTest` shows the late resume that it prevents |
| Reading ten ahead on a lossy path | 0.71 | 7.97 | 0 | Kept. It ended stalls [on real sockets](narrow-origins-on-sockets.md), which the simulator does not show |
| Telling players that the sources are crowded | 2.38 | 8.71 | 0 | Kept |
| `BaseBacklog`'s guesses | 9.54 | 65.35 | 3.14 | Kept |
| `PathWidth`'s samples | 12.28 | 32.07 | 0 | Kept |
| Waiting for a source that only its load holds up | 54.98 | 65.44 | 0 | Kept |
| Base layers staying with their owners behind narrow origins | 46.84 | 65.30 | 0 | Kept. On demand, 32 viewers stall for 57 to 120 s without it, and not at all with it |

With the first four off together, 65 of the 176 named plays fail, against 64. So those four win little. But the large groups each stand between a cold site and a collapse, and the hope of deleting them was wrong. Only a product that refuses to sell a show until it is mirrored could drop them, and a premiere at cold sites is one of the targets.

## An origin that does not know its link

Such an origin should order its answers too. To order them it must hold some back, and so must know its rate. The rush was played with origins that were told a wrong one.

| Rate told, as a share of the true one | 0.7 | 0.85 | 1 | 1.15 | 1.5 | 100 | None |
|---|---|---|---|---|---|---|---|
| Stalled, s | 17.4 | 3.3 | 0.7 | 16.3 | 31.8 | 35.4 | 8.8 |

A guess that is 15% high is worse than no order, since sites trust an origin that has a queue, and stop holding back themselves. So a learnt rate would have to be right within about a tenth, before the rush, when the link has been idle. Sites' samples cannot give that, and cannot tell the origin's link from their own. It was not built, and the rush stays a known bug for shows that are not mirrored.

## A slow disk

The manual had come to say that a slow cache disk can cause stalls, with no case behind it. Three searches found none that a site with no disk does not have too.

- 24 runs of 130 viewers had joins, a failover, and disks of 0 to 600 operations a second, steadily or half of the time. Nobody stalled. Five such runs are now a test.
- In 400 random schedules every site's disk was slowed, and 4 failed, each with other faults around a join. Over 8 draws of those, 19 of 32 plays fail with slow disks, 19 with no disks, and 6 with sound ones.
- So a hung disk takes the mirror away, and the site is then as good as a cold one.

A slow disk can still cost sharp tiles. A warmed one of 600 operations a second gave a mean of 32.1 dB where a hung one gave 37.7, since a disk that only falls behind is sold less and not passed over. That was left.
