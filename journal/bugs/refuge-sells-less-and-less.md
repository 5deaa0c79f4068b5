# A site that is short of sources sells its warm viewers less and less

**Found by** [the peak at real size](../where-the-time-goes.md), whose sites with that limit sent their own viewers 128 Gbps where the simulation sent 171.

**How it showed.** In the simulator, a site with 30 viewers, whose shows are on its disk, takes in 90 whose shows are not. The origins send 50 Mbps each and do not state that, as a full bucket does not. Four seconds into the shortage the site's sharp tiles began to swing, from 3.1 Gbps down to 0.5, on a link of 4. Its own viewers lost 3.5 to 6 dB of `worst5_db` to that, and the newcomers gained nothing by it. With origins of 100 Mbps that state their link, they were only 0.6 dB below a run with wide origins.

**Cause.** A site that is short of sources takes its supply to be a quarter more than it sent in the last second, and prices to that. But the price decides what it sends, so each dip lowered the bound, which deepened the dip.

**Fix.** The bound follows the most that the site has sent in this shortage, which it forgets over about 10 s. A site that is cut off from all sources is judged by the last second, as before, so steering avoids it as soon as it did.

Each cell is one simulation of 24 s, and gives `worst5_db`. The cold site has 60 lone viewers and origins of 100 Mbps.

| The bound follows | The refuge's own viewers, seed 5 | Seed 6 | A cold site, link not stated | Link stated |
|---|---|---|---|---|
| The last second, as it did | 39.69 | 37.06 | 34.51 | 33.54 |
| Nothing: there is no bound | 43.23 | 43.20 | 34.16 | 33.22 |
| **The most, forgotten over 10 s** | 43.20 | 43.26 | 34.58 | 33.73 |
| The same over 30 s | 43.23 | 43.20 | 34.58 | 33.77 |

The newcomers had 30.1 to 30.2 in every row. The shorter memory was chosen since it follows a real fall sooner.

**A wrong guess** was that any refuge behind narrow origins suffers. With 40 own viewers and 40 newcomers, or 90 and 60, the own viewers lost under 1 dB, or gained.

**Not shown.** The peak has not been played again, so how much of its loss this explains is not known.

**Test.** `WarmViewersAtARefugeTest`, which fails without the fix.
