# The cause of a stall

A record said that a viewer had stalled, and not where to look. Only the player knows of a stall, and only the site can know why.

| Design | Why not |
|---|---|
| The player names a cause | It cannot tell a disk from an origin, the protocol would change, and released players would say nothing |
| The site's scheduler notes why it sent no base layer | That is work for each viewer at each tick, and a site that is frozen notes nothing |
| Look at the site when the report comes | The fault has often ended by then: a report can take 30 s |
| Charge the time between bids to a cause | Built, as `StallJudge`. It runs on the network thread, and asks the cache only while the viewer holds under 2 s |

## Against injected faults

Each row is one `lumen run` of eight real players for 34 s at a byte scale of 0.05, on two to four cores of a busy machine. The figures are the stalls that got the expected cause. Rows that were right at first were not run again.

| Fault | Expected | First version | Now |
|---|---|---|---|
| The only site is frozen for 16 s | `site` | 8 of 8 | |
| It crashes, and restarts after 12 s | `site` | 8 of 8 | |
| The origins have 2 Mbps each | `origin` | 8 of 8 | |
| The origins hang before a cold start | `origin` | 4 of 8 | 8 of 8 |
| A warmed disk hangs during play, with no origin | `disk` | 8 of 8 | |
| The same before the start | `disk` | 2 of 8 | 8 of 8 |
| Viewers' links fall to 0.5 Mbps | `link` | 6 of 6 | |
| They drop out for 16 s | `link` | 1 of 8 | 8 of 8 |

A disk that hangs stalls nobody while an origin answers, so `disk` as a rule means that the other sources failed too.

The first version was wrong in three ways, and its first repair in a fourth:

- A slow recovery outweighed the fault, because the stall's last report came 7 s after its end. The verdict now stands from when the viewer was last out of base layer, and a stall's longest part names it.
- A disk that had been failing for a while no longer counted as holding the show.
- The connection that the dropout ended had sent no report yet, so its line named no viewing. The command now looks in all of the viewer's lines.
- A viewer who waits for a show cannot bid, so its playhead said for ever that it had 2 s in hand. With the standing verdict, that gave 0 of 8 for the cold start. A playhead now ages.

## Bytes

The records had 99% of the bytes that the viewers read from their sockets, which include TLS, in the runs where every viewer played on to the end. After the crash they had 56%: a crash loses what was sent since the last report, and that site was short of CPU and asked for one only every 30 s.

## Limits

A site that is cut off from its viewers sees only silence, and says `link`. A viewer whose link carries no report leaves only pieces, whose stalls are estimates: 26 s of a true 54 s in the run at 0.5 Mbps.
