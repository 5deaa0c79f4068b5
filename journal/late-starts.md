# Late starts: a fault in a viewer's first seconds

**Problem.** With [hedging](hedging.md), promise 3 still broke where there is no buffer. Of 10,000 random schedules 15 failed. On separate machines,
newcomers at a silent site dialed another only after 1.0 to 1.7 s. Commit `3bd85388` is the player before this entry.

## Method

Failures were too rare to compare options by. So stormy schedules were replayed with each viewer replaced every 6 s by a new one, which gives about 42 joins in each.
In the set *mixed*, a third of the links lose packets and a third are Wi-Fi. In the set *dropout*, every link drops out within the viewer's first 2 s.
A difference of one or two is noise. This harness was not kept.

## What was kept

| Change | Measure | Before | After |
|---|---|---|---|
| A dial races four TCP connects, 250 ms apart. A lost SYN had cost 1 s | Late of 12,710, mixed | 32 | 17 |
| The link is measured on every connection. It was measured only where the player bid, so a dying site made a fast link look slow, and the site that delivered was rested | The same | 17 | 13 |
| A standby needs no ping when slack is short | Of 7 late starts, replayed | 7 | 5 |
| A second site is rested only at a piece from the first | Seed 5,001,058 | 729 ms late | In time |
| A standby's word for a silent site lasts 2 s. It had vouched for a site that had crashed and restarted | Seed 5,007,242 | Resumed in 3.03 s | In time |
| A player that is 200 ms late has its last chance when anybody does, but awaits only two sites | Its second dial, in a unit test | 1,150 ms | 600 ms |
| Sites with no source are tried one after another, with no gap | The third dial, in a unit test | 3,000 ms | At once |

The last two are the causes that were read from `refuges-fail` and `origins-lost`. The simulator's players are never late, so it cannot show the first.

The race is the transport's work. The Java player's default transport, the crowd and the simulator do it. A browser may have only one WebSocket connecting to an address,
so the page does not, and the schedules' figures do not hold for it.

`Player.heldUp` existed because the crowd replays the frames that it has missed, which hid the gap from the player. The crowd now scores those frames and feeds only the latest pose.

## What was not kept

| Option | Late of 4,391, dropout | Why not |
|---|---|---|
| None of these | 47 | |
| Up to five asks at once | 44 | It gains nothing |
| A second dial at 300 ms | 24 | In `cold-join-with-neighbor`, simulated, `ready_ms` p99 rose from 783 to 1,492 |
| Two more dials at 300 ms | 11 | The same, with more handshakes where there are more sites |
| The standby is dialed with home | 15 | It doubles the handshakes of a rush. Not measured there |
| Every site is dialed at once | 5 | Five handshakes for each join |
| The transport says that not even TCP has answered, and others are dialed then | 29 to 36 | A busy site is spared, but most homes fail later or are frozen. It needs a new call in every transport |

- **Crediting a site with the playing time of each piece** was to catch one that trickles. It made 10 late starts of 11. On three LTE runs it made 16 late base layers and 64 needless moves, against 0 and 2.
- **Keeping a second site for two segments** made 11 of 13, and one late start on 2 to 4 Mbps where there had been none.
- **Not counting pieces that are already in hand as progress** made 3 late starts of 21,170, against 2.

## The storms' limits

The last two limits [have since been removed](bugs/fault-in-first-seconds.md#the-storms).

| Limit | Now |
|---|---|
| Every site of a ring knew the one that the storm spares | Removed |
| An edge queued one burst for a viewer | Two, as a real one does |
| A SYN was answered if its site was up three round trips later | The site must be up when the SYN comes, and the handshakes follow |
| A core is at most 40 times slower | Kept; see below |
| No dropout in a viewer's first 2 s | Up to 160 ms of them; see below. With no limit, 8 of 10,000 schedules from seed 5,000,000 failed at `c1d572e0`, and so does seed 2. Six of the 8 had such a dropout, and the other two are mended |

**The slowdown.** A handshake costs 1.3 ms times the slowdown, and gets a third of the core. Six viewers of a site may join together, so the last waits 23.4 ms times the slowdown.
With the 685 ms below, a slowdown over 56 is late with no fault at all. At 40, 0.38 s is left for a fault.

**A dropout at the start.** At a round trip of 80 ms, from the dial to the first frame:

| Step | ms |
|---|---|
| TCP, TLS and the request: three round trips | 240 |
| 104 packets from a window of 10: three more | 240 |
| A far origin, a tick and decoding | 205 |
| **With no dropout** | **685** |
| A dropout of over 160 ms takes a flight and TCP's probe: 160 and 280 of timeouts, and three more round trips for a window that starts again at one packet | 680 |
| Or one of over 280 ms takes the TLS hello and its first repeat: timeouts of 280 and 560 | 840 |
| **With the worse of those** | **1,525** |

So a player can be sure of a site only if it has dialed it within 475 ms, or 635 ms for the shorter dropout. By then a healthy home at a far origin has not finished the first segment either,
and in a storm any four of five sites may fail at any moment. A design that is never late must therefore dial all five at every such join. That breaks the bound of three dials a viewer,
and an early second dial alone doubles the wait in a rush. With two dropouts the sum passes 2 s at a healthy home, whatever is dialed.
So no design within the bound avoids every such miss. That is a trade against the bound, and does not show that a given schedule cannot be won.

## Old against new

On real processes, `faults/join-at-silent-site` was held to four cores beside other load, so that its crowd ran late. The runs alternated, and the new build is `590712c0`.

| Build | Missed deadlines | Most that the crowd was late, ms | Dials |
|---|---|---|---|
| Old | 450 | 654 | 3,220 |
| New | 0 | 348 | 2,791 |
| Old | 270 | 513 | 2,852 |
| New | 267 | 624 | 3,939 |

So the fault is reproduced, but a crowd that is 600 ms late still misses: each round trip then takes as long. These runs cannot tell the player's part from the machine's.
The 44 deadlines that [the fleet](fleet-at-real-size.md#120-sites) missed were of joiners on saturated machines too. A late player now dials a second site sooner, and can do no more.

`faults/region-collapse` asks for 20 idle cores, and had 14 on a busy machine. Each build ran once, and the last two have the same player.

| Build | Outcome |
|---|---|
| Old | It stormed, until its crowd ran out of its 20,000 files |
| `590712c0` | 6 deadlines of joiners missed before the crash, and 2.5 dials a viewer |
| `0fbeebe1` | It stormed: 23,112 missed, 788 late resumes, and 26 dials a viewer |

So neither player is shown to hold there. Since then the crowd keeps a dial's later attempts for only 250 ms each, to spare files.

Simulated, with the same sites' code, 120 viewers at 40 ms:

| | Seeds | Old | New |
|---|---|---|---|
| Wi-Fi: mean of `worst5_db` | 18 | 35.70 | 35.69 |
| Wi-Fi: needless moves in all | 18 | 1 | 9 |
| 2% loss: mean of `worst5_db` | 2 | 37.76 | 37.93 |
| 2% loss: mean of `ready_ms` p99 | 2 | 976 | 596 |
| Crash at 2% loss: mean of `resume_ms` p99 | 2 | 701 | 607 |
| Crash on Wi-Fi: mean of `resume_ms` p99 | 2 | 856 | 892 |

The extra moves were not traced. Some remain with the player's own changes switched off. The late base layers of real runs on LTE traces did not show in the simulator, and were not worked on.

## What still fails

Of 10,000 schedules from seed 6,000,000, first run at `0fbeebe1`, two miss a deadline: 6,002,920 by 82 ms and 6,008,420 by 17 ms. They have three and two dropouts in the viewer's
first 2 s, before any site has failed. Of the 18 seeds that failed before, the three below still do. Some of the others now draw a different schedule.

| Kind | Example | Is it unavoidable? |
|---|---|---|
| Dropouts in the first 2 s, outside a storm | Seed 4,009,728 has three, and no fault | As a kind, by the sum above |
| A site that flaps sends a piece now and then, and each holds a ready standby back for a round trip and 250 ms | Seed 4,008,206 | Not shown. Before a segment is whole it looks like a link of 2 Mbps, where a second copy causes the stall |
| Home dies within the first segment, and the only other site that is up takes 0.8 s for a handshake | Seed 2,006,374 | No. A standby that is dialed with home would avoid it, if it went to that site |

Constants went from 30 to 26, and two of those follow from others. The code is as long as it was, at 2,005 lines.

## Twenty thousand more

After [the redirect storm](redirect-storm.md) was mended, 6 of 10,000 schedules from seed 7,000,000 failed, and all six fail on `ba0d5c28` too. After one more change to the site,
**3 of 10,000 from seed 8,000,000 failed**. Two of those pass on `ba0d5c28`, for a reason that was not traced. So the rate is 2 to 6 in 10,000, and the goal of none is missed.

```sh
./lumen simulate --random 10000 --seed 8000000 --out DIR
```

None is shown to be unavoidable. Times are ms after the join. A fresh connection needs six round trips and a tick for a segment, and a standby four. The last column is worked out from the records, and was not replayed.

| Seed | Late by, ms | What happens | What would have been in time |
|---|---|---|---|
| 6,002,920 | 82 | Round trip 71. The link is out at 169-460, 797-898 and 1,257-1,543 | A standby asked at 1,543 is done at about 1,870. The player asked at 1,510, and the ask was lost |
| 6,008,420 | 17 | Round trip 59. The link is out at 374-611 and 1,168-1,405, and home trickles in between | Any dial from 611 to 789 is done by 1,168 |
| 4,009,728 | 103 | Round trip 61, and 94 to the origin. The link is out at 290-562, 1,171-1,356 and 1,591-1,798 | The dial at 569 is done at about 1,050 if its hello asks |
| 4,008,206 | 243 | Three sites flap, and hold back an ask of the fourth | Asking it as soon as it stands by, at about 1,150, is done at about 1,500 |
| 2,006,374 | 68 | Home dies in the first segment, and the other site takes 1 s to welcome | That dial about 70 ms sooner |
| 8,000,638 | 232 | Home fails. The link is out at 1,050-1,146 and at 2,031-2,297, during the second segment | Dialing the others with home, about 570 ms sooner |
| 8,008,914 | 30 | Two standbys are asked only at 1,403, because home has sent a piece at 994 | Asking the one that stood by at 774 |
| 8,005,682 and 7,003,462 | 4,252 and 3,959 | In a ring, every known site is out. An ask goes to one that has just crashed, and it returns unnoticed | See below |

**The last two are a gap in the simulator.** It drops a message to a machine that is down, where TCP would repeat it and be reset once the machine is back. With those repeats added by hand, both pass.
That was not kept, since nobody else had checked it and the other schedules could not be run again. They count as failures.

Hedging harder does not win the dropouts. These are 4,822 joins at round trips of 40 to 80 ms, on links that drop out five times as often as in the schedules.

| At the last chance | Late | Dials a join |
|---|---|---|
| **As it is** | 53 | 2.64 |
| Dial and ask a second site even while one feeds, on any link | 47 | 2.98 |
| The same, and ask up to five | 59 | 3.00 |

Every connection shares the dropout, and then waits out the same timeouts of TCP. The earlier answer of a second site helps only if it falls between two dropouts, which no player can foresee.

**Slow links, packet by packet.** On links of 2 Mbps with steering, real runs with `--network packet` missed 7, 0 and 8 deadlines on idle machines, and three on the `kernel` network missed none.
`ba0d5c28` is no better: side by side on a busy machine it missed 76, 23 and 11, against 47, 22 and 17. In the worst viewer's record, home was slow to welcome it and a second site was asked.
That site was never rested, and segments then took 1.2 to 1.5 s each. This is not mended.
