# With one narrow origin left, a site's fault can break promise 3 or 5 in mid-play (open)

**Found by** the project's random schedules: 2 of the 10,000 from seed 140,000,000, at commit `dff5a1db`. In both, one of two narrow origins is gone, and the other can send 1.5 or 2.1 times the base layers.
Of 16 draws of chance, the first miss came in one and the second in two.

| Seed | What happens |
|---|---|
| 140,009,250 | A viewer is being steered. The new site welcomes it, sends nothing and crashes. The viewer plays on at its own site and never stalls, but its next base layer comes 3.53 s after the crash, which breaks promise 5. In two other draws another viewer stalls, for under 0.2 s |
| 140,005,790 | The viewer's site is cut off again and again, and so is its standby later. Both say that their sources are crowded, which the player believes until 0.86 s are left. The sites that it then dials are cold, on slow cores and 148 ms from the origin. Their first byte comes 1.1 s after the first welcome, and the base layer is 0.55 s late |

**Cause of the first.** After a loss nearby, a site sends every viewer a segment at least every 2 s. But it fetches that segment by the viewer's own deadline, and a crowded origin serves the earliest first.
To hurry these fetches would put all viewers with full buffers before those who are about to stall, just when a failover adds to the queue.

**Fix of the first.** The site hurries that fetch only for viewers whom the lost site had lately named as its own. If the request is already waiting at an origin, [it is renewed](fetch-keeps-stale-deadline.md). Those viewers pass others at the origins once every 2 s, while the failover lasts. That is not the whole cure: of 16 draws, two had resumed late, after 3.8 and 4.1 s, and one still did, after 3.3 s. It was not traced, and none of 16 did at `f5b14bdd`.

**Cause of the second.** A cut of under a second is over before a site knows of it, so it cannot tell lost requests from a queue. The player's [last ask](crowded-site-is-believed.md) leaves time for a standby, but not for a dial and a cold fetch.

**Two fixes shorten that fetch.** At `f5b14bdd` this schedule failed in 13 of 16 draws, each first at a viewer's start. A log of every request showed that [due base layers were fetched in the background](due-base-layer-is-fetched-in-background.md), and that [a busy origin got no stripes](busy-far-origin-gets-no-stripes.md). With both mended, 2 of 16 fail, by 0.14 and 0.31 s.

In the later of the two, an owner had the base layer and said for over a second that it was coming. The asker waited 2 s in all, since it allows an owner the longest backlog that it has seen at the origins. A shorter wait was not built: in a premiere, all sites would leave their owners together just as a backlog clears.
Slow or hung owners also keep the starts of 310,002,310 and 310,003,058 late, by 0.2 s.

**Without `link_mbps`, the origin that is left can collapse.** Fresh schedule 510,000,154 fails in all of 8 draws, with and without those fixes, and its stalls reach 2.4 s. Eight viewers share an origin of 17 Mbps, 91 ms away, after the other has crashed.
In the log of one draw, no sharp tile or background fetch ends at an origin from 19 to 22 s. Dozens of due base layers share the link and lose packets. Most are given up after 1.5 s of silence, and the others take up to 6 s.
Players then try more machines, whose owners refuse or are silent, so each asks the origin itself: five machines asked it for one segment. This is the [rush's cause](narrow-origins-stall-near-the-limit.md), where nobody orders the fetches. Not tried: an owner could accept a due base layer that it is already fetching, however full its link.

**Outcome.** It stays open only for a show that the sites have not [mirrored](../base-mirror.md). With the mirror filled, both schedules pass all of eight draws in `SecondFaultTest`.

**Test.** `LateFetchTest.alsoWhenCrowdedOriginsSendOnlyWhatIsDueWithinTwoSeconds` shows the fix of the first. `SecondFaultTest` is expected to fail, and plays the second schedule and the collapse.

**A third schedule,** 1,082, has origins of 18 Mbps that state no rate, an owner that hangs and one that sends wrong bytes. Three of its first six draws miss a deadline, and none does with mirrored sites. It is filed here for that reason alone. `TrialsTest` plays its first draw, which passes only by chance: when 0bb92f3a dropped the form of reports that only 0.6.0 read, a viewer stalled in it for 1.7 s while eight sites had welcomed it. That commit was undone, since the test may not change and the stall was not traced. Later changes gave the schedule other draws, and the form has been dropped again. That has not fixed this bug.
