# A fault or dropout in the first 2 s can make a viewer start late (open)

**Found by** the project's random schedules, at first in 2 to 6 of 10,000, and [more often](#fresh-seeds) in harder ones. [Late starts](../late-starts.md#twenty-thousand-more) has each seed's course, and earlier attempts.

**Cause.** A newcomer has no buffer. A dead home cost it 550 ms, a dial and a segment take seven round trips, and one dropout costs TCP about 600 ms more.

## What was mended

- A newcomer dials two other sites once home has left TCP unanswered for 250 ms. A busy site's machine answers at once, so a rush sets off no such dials. A browser cannot see TCP, and waits as before.
- While a dial reaches nobody, a site whose connection hangs is dialed once more after 1.2 s. It had waited its turn behind the dead one, for 3 s or more.
- When a site said that it was short of CPU, the player kept only its oldest other dial, which could be to a dead site. It now keeps one that has reached its site.
- Both players let home go at another site's first piece, though home's was just behind. They now wait until the segment is whole.

Seeds 8,000,638 and 8,008,914 pass by these. The first passes partly by luck, as does 4,009,728: [a change to the cache](../narrow-origins.md#costs) that acts seconds before the viewer joins flips either. Of the first nine, one was [the simulator's fault](simulator-drops-message-to-crashed-site.md), and two had passed before.

## What was tried

All is simulated, in one run each. *Storms* are 2,013 joins in stormy schedules, each with a dropout of over 160 ms between 0.6 and 1.6 s; a difference of six is noise.
A *rush* is 240 joins at four sites whose one core is 10 or 15 times slower. The figures are missed deadlines. The harness was not kept.
The rows on unanswered SYNs, the cost below and the seeds' times also had [base layer sent between ticks](slow-link-starts-late.md#on-a-steady-link), which saved a join up to 25 ms and was not kept.

| Option | Storms | Rush | Kept |
|---|---|---|---|
| Before | 37 | 22, with one site dead | |
| At an unanswered SYN, dial one other site | 28 | 7 | No: seed 8,000,638 fails |
| Dial two | Not measured | 18 | Yes |
| Dial all | 19 | 33 | No |
| Dial two more sites at 300 ms, whatever TCP says | 12 for 21, in another set | 86 for 0, with all sites up | No |
| Dial a standby while home still feeds | 39, with no mend but that home is kept | The last start at 2,017 ms for 1,707 | No, though it wins seed 2,006,374 |
| Also let a hedging dial ask in its hello | 27, likewise | | No: it lost a pinned seed, and would send a far, slow link two copies |
| Also keep one standby unasked, for after a dropout | 34, likewise | | No |

The rushes were measured before sites put handshakes first. A first version of the second dial cut the missed deadlines from 8 to 3, in six runs of 200 joins and a crash on Wi-Fi that drops out every 2 s.

**Cost.** In three rushes with a dead site, over 2, 3 and 5 s, the players made 969, 815 and 483 dials and asks, against 803, 774 and 527 when they could not see TCP. They missed 44, 8 and 0 deadlines, against 43, 28 and 4.

## What still fails

None is shown to be unavoidable. Each could be won by handshakes or copies that lose more deadlines in a rush or on a slow link. Times are ms after the join.
At a round trip of `R`, a segment takes `4R` from a standby and `7R` with the dial. An ask or a handshake that meets a dropout is repeated after `200 + R`.

| Seed | What happens | What would have been in time |
|---|---|---|
| 6,002,920 | `R` is 71. The link is out at 169-460, 797-898 and 1,257-1,543 | No gap holds `7R`. A standby must be asked at 898-973 or 1,543-1,716, so a player that cannot see the link must ask a new one every 170 ms |
| 6,008,420 | `R` is 59. The link is out at 374-611, 1,168-1,405 and 2,047-2,228 | Three sites were feeding at 1,168, and all met the dropout. A fourth, asked at 1,405, was not yet dialed |
| 4,009,728 | `R` is 61. The link is out at 290-562, 1,171-1,356 and 1,591-1,798 | The second site had sent 109 of 150 kB by 1,171. It lacked one round trip, less than it had spent on its origin |
| 2,006,374 | Home dies just after a piece at 500, and the only other site takes 0.9 s for a handshake | A dial about 90 ms sooner, when home had been quiet for only 290 ms |
| 2 | `R` is 65. Home dies just after a piece at 490. The link is out at 998-1,240 and 1,489-1,671 | A dial by 540, while home still looked well, or an ask of a standby at 1,240 or 1,671 |

## The players' own starts are shorter

The schedules give a start 2 s, but the Java player's default is 1 s and the browser's 0.6 s. Of 298 simulated joins in storms, on clean links of 30 to 80 ms, none was late by the checker.
Their first segment came after 1 s in 8, and after 0.6 s in 75. Those viewers wait that much longer for a first picture, and their players report a stall.
From the same arrival times, 7 would also have frozen before their second segment with 0.6 s, and none with 1 s. The defaults are unchanged.

## The storms

Tame schedules again draw early dropouts of any length, and cores of any slowness. Seeds from 500,000 to 9,999,999 keep the [former limits](../late-starts.md#the-storms-limits), so that those named here stay what they were.

**Tests.** `FirstSecondsTest`, and `LateStartsTest`, whose `theViewerShouldStartInTime` is expected to fail for each of its seeds.

## Fresh seeds

With the storms whole again, 12 of the 3,100 schedules from seed 71,000,000 missed a deadline, against [2 to 6 in 10,000](../late-starts.md#twenty-thousand-more) in the milder ones. All 12 were traced, and all still fail.

| Cause | Seeds, less 71,000,000 | What happens |
|---|---|---|
| Handshakes on a core that is 45 to 247 times slower | 990, 1036, 1324, 1814, 2012, 2402, 2496, 2856 | A handshake costs 58 to 321 ms, and shares the core with the compiler and the writers. Home fails or is busy, and the dial that then matters waits 0.6 to 1.7 s behind other viewers' dials |
| Dropouts in slow start | 182, 2132, 2266, 2672 | Home fails, or the link drops out once. A dropout after 1 s then hits every connection that feeds, and TCP takes about 0.5 s to go on |

Tracing these and others found two bugs, which are mended: [a needless wait for the second segment](wait-for-second-segment-makes-start-late.md) and [callers that were turned away](few-callers-are-turned-away.md).

With those mends, **26 of the 10,000 from seed 74,000,000 miss a deadline**. Only the 5,000 tame ones were played, since no other is judged on it. The first miss in each is within 2.5 s of a join, and 22 have cores that are at least 59 times slower.
The other four, less 74,000,000, are 226, 2626, 3328 and 4084. Three have dropouts. In 226 a flapping home kept a ready standby from being asked, which said that it was short of CPU.

Options were compared on the first 4.5 s of tame schedules from seed 73,000,000. *Slow* has those with a core over 55 times slower, among 16,000 seeds (4,473 joins) or 32,000 (8,996 joins). *Wi-Fi* has 3,774 joins on cores that are at most 30 times slower, with a dropout every 2 s on every link.
The figures are schedules that failed, in one run each, and a difference of five is noise. The harness was not kept.

| Option | Slow, of 16,000 | Wi-Fi |
|---|---|---|
| Before | 33 | 16 |
| A newcomer's further dials ask in their hellos | 28 | 19 |
| Any dial at the last chance does | | 24 |
| Write the first segment whole, whatever TCP's window | 33 | 25 |
| Dial a silent site afresh as soon as it is silent | | 14 |
| Dial others while one feeds | | 17 |
| Ask up to five sites in the last 700 ms | | 19 |
| No second dial of a site whose handshake hangs | 32 | |
| **The two mends** | 25 | |
| The mends, and no sharp tiles while any caller has queued for 50 ms | 21 | |
| The mends, and no compiler | 0 | |

| With the two mends | Slow, of 32,000 |
|---|---|
| **Nothing more** | 52 |
| One long wait of a caller stops sharp tiles | 52 |
| That, and a second copy from sites that say that they are slow | 50 |
| Those, and dials that ask | 45 |
| Hang up on overdue dials at the first piece | 50 |
| Await one site until 1.1 s are left | 54 |

So no rule of the player's or the site's wins more than a few. Dials that ask would also send a far, slow link two copies. To stop sharp tiles for any caller would let one without a ticket do so.

**The compiler decides.** An edge's first viewer sets off 12 s of compiling, which takes a third to a half of one core just when most viewers join. Without it none of the slow schedules above failed, and of the twelve only 182, 2132, 2496 and 2672 did.
That is no fix yet. The simulator does not make code slower until it is compiled, so only real edges can show whether a compiler that gives way to handshakes gains more than it costs. On overloaded ones [it lost](../admission-by-cpu.md#a-core-that-others-take).

## With refuges

Seeds 6,008,420, 2,006,374 and 71,002,672 pass since players have [refuges](../refuges.md) and rank poor sites in another order. They were not traced again, and that is probably chance: of 1,600 fresh schedules 5 still start late, four of them on cores that are over 100 times slower and in version 0.5.0 too.

## Pinned seeds were pinned luck

Three of the test's eleven seeds began to fail when the origins got their queue. All jitter and loss come from one stream of chance, so any new message draws them anew. Each schedule was therefore played with 16 draws, before that change (a714a96c) and after. These are the draws that were late.

| Seed | Before | After |
|---|---|---|
| 7,003,462; 8,008,914; 73,000,216; 73,002,880; 71,002,672 | 0 | 0 |
| 4,008,206 | 1 | 2 |
| 8,000,638 | 11 | 11 |
| 73,004,184 | 4 | 2 |
| 6,008,420 | 5 | 1 |
| 2,006,374 | 5 | 3 |
| **4,009,728** | **3** | **16** |
| 6,002,920, already expected to fail | 9 | 12 |
| 2; 71,001,324, likewise | 16 | 16 |

So 8,000,638 had never been mended, and is still open. The test now asks the first five to pass four draws each, and the next five to be late no more often than before.

**Seed 4,009,728 was truly worse.** Home sends its welcome at the same instant as before, into the dropout. Its record shows that it used to have no segment for 400 ms more, so that its first window left after the dropout. Now it has the segment a tick later, the whole window is lost, and TCP recovers slowly. The second site then misses the next dropout by one tick.
Starting the fetch at the hello, and not at the next tick, changed nothing. [Padding](../first-flight.md) has brought it back to 3 late draws of 16.

Seed 4,008,206 must again pass every draw. Seeds 2, 6,002,920 and 71,001,324 are expected to fail in some of eight draws, so that no single draw decides.

## Ten thousand with shards and machines

`lumen simulate --random 10000 --seed 140000000` was played in ten parts at commit `dff5a1db`. Of these schedules 80% have sharded edges, 32% sites of several machines, 29% narrow origins and 49% faults of owners, and 3% have all four.
None broke promise 1, 2 or 4. Of the 5,000 tame ones, with 75,589 viewers, 54 failed. Three did so in mid-play: [one is mended](cut-off-site-blames-its-cpu.md), and [two are open](second-fault-behind-narrow-origins.md).

In the other 51 the first miss is within 3.3 s of a join, by 0.17 s in the median and 1.1 s at most. Each is counted in the first row that fits its record.

| Kind | Schedules | Examples, less 140,000,000 |
|---|---|---|
| The link drops out | 10 | 426, 1764, 8428 |
| The first site to send takes over 0.5 s from its welcome, behind far or narrow origins | 10 | 3102, 5434, 6534 |
| The cores are at least 45 times slower | 15 | 1592, 3240, 9032 |
| The rest, mostly several sites that fail in turn | 16 | 1470, 2350, 3546 |

Seed 97,000,374 is of the third kind, 97,000,590 of the second, and 97,000,594 and 92,000,050 of the last.

Options were compared on 8 new draws each of the first 32 failed schedules, and then on 12 each of the other 22. *Fresh* has 2,500 stormy schedules from seed 150,000,002, whose viewers all join between 3 and 9 s and watch for 3.1 s.
The figures are plays that failed. No option was kept, and nor was the harness.

| Option | First, of 256 | Others, of 264 | Fresh, of 2,500 |
|---|---|---|---|
| Before | 94 | 119 | 33 |
| A newcomer that has used its five dials gets five more | 94 | | |
| A dial asks in its hello once the asked sites have left TCP unanswered | 95 | | |
| Keep two dials beside a site that is short of CPU | 91 | | |
| Ask three sites at the last ask | 85 | 116 | |
| Await at most three at the last chance | 86 | 117 | |
| Dial a standby at the last chance, though a site feeds | 88 | 123 | |
| The last three together | | 116 | 37 |
| All six | 76 | | |
| Take a second copy on any link | | 117 | |
| That, and from sites that say that they are slow | | 107 | |
| No compiler | 42 | 48 | 31 |

The guess was that five dials are too few for sites of several machines, since many late viewers had used them up. More dials won nothing. What the other rules won on the first schedules did not hold on the others.
A second copy from anybody wins a tenth, but would halve a slow link and load sites that are short of CPU, which was not measured. The compiler decides over half of the failed schedules, but few of the fresh ones.
In `cold-join` on real processes, two runs with the optimising compiler at nice 10 and two without missed no deadline, so they could not tell the two apart.

## Machines on their floors

Of the first 2,000 tame schedules from seed 310,000,000, 15 failed. Eleven were traced, message by message, at the late player. In four, a machine of a site of several sent only 6 to 14 kB a tick, which fits its [floor](../../docs/design/seats.md), so that a segment took up to 0.6 s. In five, a site that had welcomed the viewer had nothing to send for over a second. The other two waited for handshakes, or for sites that stopped in mid-segment.

Two options were played with four draws each of 17 failed schedules. Neither was kept.

| Option | Late, of 68 |
|---|---|
| Before | 38 |
| Each machine's floor is an equal share of the link | 38 |
| A machine without a lease tells standbys that it has no room | 39 |

The guess that floors are the commonest cause was wrong. Those four schedules were late in only 2 of their 16 draws, which larger floors did win. Six of the seven on cores over 50 times slower were late in 23 of their 24.
