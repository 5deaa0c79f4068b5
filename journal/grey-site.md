# A site that is frozen most of the time

**Problem.** A site that was frozen for 250 ms of every 300, as on an overbooked host, looked well and kept its viewers at the base layer. A tick sells only its own 25 ms, so the site sold a sixth of its link.
Its writers had little to do and were never late, and their queue was the only sign of the CPU that `Capacity` read. So steering priced the whole link.

**Choice.** `Capacity` keeps the share of the time in which the site has had its ticks, over about 1.5 s. A gap counts once it is over two ticks long. One pause of any length takes at most 9% from the figure, which leaves it above the 90% at which a site calls itself short of CPU.

Simulated: three sites of 500 Mbps with 50 viewers each, of which one turns grey at 15 s. The figures are the mean PSNR from 25 to 45 s, by the viewers' home, in one run each.

| Option | Grey site's viewers, dB | A neighbor's, dB | Left at the grey site at 45 s |
|---|---|---|---|
| Before | 31.98 | 40.63 | 49 |
| Skipped ticks lower the capacity | 38.06 | 39.32 | 20 |
| **And count once more in steering's price** | 39.06 | 38.83 | 6 |
| The same, with another seed | 38.62 | 38.68 | 6 |

The true capacity alone was not enough. At an equal rate a grey site's viewers still see less, since their own links idle in the gaps and a turn waits up to 250 ms for its answer.

**Not kept.** Steering believes a shortage over 3 s. To let the second factor skip that wait left 9 and 8 viewers there after 10 s, against 12 and 11, but gave 38.88 and 38.91 dB from 25 to 30 s, against 38.91 and 38.99.

In version 0.6.0, from 25 to 35 s of one simulated run, its viewers have 38.72 dB, and those of its neighbors 38.66 and 38.50.

On real processes, 30 s into the same fault, the site's audience saw level 2.48 and the others 2.41, and it kept 2 of its 14 viewers.

**Cost.** The simulator gives the same summary before and after for `cold-join`, `twice-too-many` and a crash among four full sites of one core. That says little, since its edges are short of CPU without skipping ticks for long. Those were not played at full size on real processes.
A site that is paused again and again now says that it is short of CPU, and players then call off their other dials.

**Tests.** `CapacityTest` and `FleetStoriesTest`.
