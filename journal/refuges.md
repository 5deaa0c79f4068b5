# Refuges in other regions

**Problem.** A player knew only its site's neighbors. When a site and both its neighbors lost power on a ring of five, 0 of 12 viewers resumed, though the two other sites stood empty. The checker excused that, since every site that they knew was down.

## The choice

- **The ranking needs only the cluster file.** `FleetMap` orders every other site for a home, so a site, a link's maker and the simulator agree without a master. A front door can add health and price to the same order.
- **Regions take turns.** Without locations, they are taken in steps of the golden ratio around the file's order, so an arc of a quarter of the ring holds at most three of a site's eight. Within a region, rendezvous hashing by capacity gives each home its own refuges.
- **Refuges exchange the neighbors' reports.** One mechanism then gives fresh room, the proof that a viewer comes from a dead site, and a standby's word on the playing site. Names go only to the refuge, once a second: 64 kbit/s for each refuge of a full site, where a neighbor gets five times that.
- **The next in rank makes up for a refuge that is full or silent,** up to 16.
- **The standby stays at a neighbor.** One in another region would save a dial when a region dies, but would send viewers far away at every single crash.
- **Earlier players find refuges among the neighbors,** with a room of 1, so that their draws by room put those last.

## The player's order and its dials

A player tries its standby first. Once two nearby sites are silent it takes the region for dead, and refuges come before the other neighbors.

Simulated: 4,800 viewers on 240 sites of 200 Mbps in 24 regions, of which six crash at 14 s of 26. 1,178 viewers lose their site. Each row adds to the one above, and is one run. No row has a stall.

| Option | Slowest resume, ms | Late resumes | Grants again, median ms | Worst 5%, dB |
|---|---|---|---|---|
| One budget of five dials, and a neighbor again after three refuges in vain | 3,165 | 2 | 2,436 | 34.92 |
| A second budget for refuges, in place of that rule | 2,196 | 0 | 2,435 | 34.95 |
| **A refuge's word that it has lost the site counts as a neighbor's** | 2,179 | 0 | 1,207 | 36.96 |
| With no fault | | | | 39.19 |

The two late viewers had drawn three dead refuges, and the second dials of home and the standby took the rest of their budget. A newcomer still has one budget, since its sites are more often silent for a rush.

With 19,200 viewers on sites of 800 Mbps and another seed, all 4,941 resumed within 2,197 ms, nobody stalled, and the worst 5% was 36.86 dB. That took under three minutes on four cores; no larger crowd was played.

**A miss.** The worst 5% falls by 2.2 dB, and the aim was 1.5. A quarter of the viewers have only the base layer until the old seat has lapsed, which weighs more in so short a run. Over 60 s, with 1,200 viewers on 120 sites of which 30 die, it falls by 1.6 dB, from 39.16 to 37.52. Refuges are also drawn by room and not by price, and nobody is steered on from one.

Routed, with 4,800 viewers on 240 sites of 200 Mbps of which 60 die at 20 s of 60, all 1,201 resumed within 2.6 s and nobody stalled. The worst 5% was 35.45 dB; that run was not played without the fault. The living sites ended with 19 to 41 viewers each, and grants came back after 1.6 s at the median. Those two are what is left to gain.

`scenarios/faults/lost-quarter.yaml` is such a run, and was played once with its faults and once without, at commit `dff5a1db`. All 1,226 resumed within 2.5 s, and nobody stalled. **The worst 5% falls by 3.1 dB.**

| Fleet | Without the faults, dB | With them, dB | Grants again, median ms |
|---|---|---|---|
| 240 sites in regions of ten | 39.06 | 35.93 | 1,587 |
| 48 sites in regions of four | 39.19 | 36.89 | 1,176 |

The lost links alone lower the mean by 1.35 dB, from 10 s after the fault to the end. The rest is mostly the wait for grants: 1% of all viewer-seconds are under 34.9 dB. So the aim of 1.5 leaves almost nothing for that wait, which cannot end before the old seat has lapsed.
To turn to refuges after one silent site, in place of two, changed nothing on 40 sites. At a byte scale of 0.02 the run scores 34.07, so that scale is no stand-in.

On real processes, on a machine that other work shared, the twelve viewers of the ring of five resumed within 0.9 s. A browser whose site and only neighbor froze was at a refuge after 0.6 s.

**A mistake on the way.** A site forgot a former refuge, and learned of it again from its next report. So the list of sites that it vouches for changed many times a second, and each change went to every standby. Such reports are now ignored.

## The checker

A stall is now excused only while every site is down, paused or cut off. The record does not say whether a site had room, and a full site has never been an excuse, so any site that is up counts as having room. The conformance suite already excused nothing.

About a sixth of the random schedules have 9 to 15 sites in regions of three, which crash, pause, drain or are cut off together. Of 2,000 schedules from the seeds 1,000, 81,000,000 and 82,000,000, none of those failed.
Twelve others had a [late start](bugs/fault-in-first-seconds.md), of which version 0.5.0 has eight too.

**Tests.** `FleetMapTest`, `NeighborWatchTest`, `ChoiceOfSitesTest`, `FleetStoriesTest`, `TrialsTest` and `BrowserRulesIT`.
