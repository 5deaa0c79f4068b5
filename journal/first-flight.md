# A newcomer's first flights

**Problem.** A dial and a first segment take seven round trips, and a dropout in any of them costs TCP half a second. [Seed 4,009,728](bugs/fault-in-first-seconds.md#pinned-seeds-were-pinned-luck) had gone from 3 late draws of 16 to all 16.

All is simulated, in one run each. *Wi-Fi* has the first 4.3 s of 155 tame schedules from seed 93,000,000. Each of their 1,191 joins has a round trip of 45 to 80 ms, and two or three dropouts in its first 2 s. A difference of ten is noise. The harness was not kept.

| Option, by itself | Wi-Fi: missed deadlines | Seed 4,009,728: late draws |
|---|---|---|
| Before | 98 | 16 of 16 |
| A newcomer dials its silent home afresh, with a hello that asks | 93 | 8 of 8 |
| Any viewer that is short does | 106 | |
| Three windows of slow start in the socket, not two | 107 | |
| A least timeout of 50 ms at the site | 88 | 6 of 8 |
| **A dial asks in its hello if all asked sites are silent** | 88 | 8 of 8 |

| With that last one, on later code | Wi-Fi: missed deadlines | Seed 4,009,728: late draws |
|---|---|---|
| No padding | 85 | |
| 13 kB of padding | 73 | 12 of 16 |
| Up to 42 kB | | 3 of 16 |
| **The same, but none with the answer to a hello that asks** | 74 | 4 of 16 |

The guess was that a fresh dial of home would win that seed. In three draws of eight it won the first segment, and then lost the second. The shorter timeout needs Linux 6.15, and with padding it gave 4 of 16.

**Padding.** A new connection idles while its site fetches the show's files, or while a standby's ask is on its way. The site now fills TCP's window with zeros meanwhile. Each such window doubles it, which saves the segment a round trip.
A newcomer gets none in its first tick: beside a near origin, that had made a site take ten lossy viewers for a full network, in two seeds of three. With this limit, seed 4,009,728 is late in 3 draws of 16.
It stops when the round trip shows a queue. None goes to a near path, to a newcomer whose show is at hand, or from a site that is short of CPU or network.

**Cost.** Up to 42 kB for a cold join or a pressed dial. Of 360 cold joins on links of 1.7 to 3 Mbps, 2 missed a deadline with or without it. Padding in the answer to a hello that asks made that 6, so it was left out. At round trips of 170 to 260 ms, 180 such joins missed 23 for 22. The gain was not measured on real sockets.
