# The dashboard of a large fleet

The dashboard asked every node for its status twice a second, which is 2,400 polls a second at 1,200 sites. It also parsed the cluster file twice a second.

| Design | Why not |
|---|---|
| One site in each region gathers the others' statuses | The polls only move, and that site's crash hides its region |
| The sites' reports carry every figure | Every node would pay for what one page shows |
| Ask in turn, 120 a second | A crash can stay unseen for 10 s |
| The same, and at once where an origin's copy of the reports differs from the last answer | Built, as `PollPlan` |

A report counts as missing only after 6.5 s at 1,200 sites, so each round also asks the eight edges whose reports are oldest.

Sites here were stand-ins that answered over TLS from one process, with reports 1 to 3 s old. They shared four cores with the dashboard. Each row is one run, in the order shown, with four crashes.

| Sites | Version | Polls a second | Cores | Answer to the page, kB | Slowest crash to show, s |
|---|---|---|---|---|---|
| 1,200 | New | 154 | 0.16 | 30 | 2.5 |
| 1,200 | 0.5.0 | 2,047 | 0.52 | 578 | 0.6 |
| 1,200 | New | 145 | 0.19 | 31 | 2.6 |
| 240 | New | 147 | 0.25 | 7 | 1.4 |
| 240 | 0.5.0 | 464 | 0.41 | 123 | 0.5 |
| 240 | New | 137 | 0.24 | 7 | 2.0 |

The answer is smaller by gzip alone, and the stand-ins' like figures flatter that. The cost is that a crash shows 2 s later, and a warning only at its site's turn. Past about 360 edges, a firework is seen only at the site on screen.

A real cluster of two sites, with 1,198 absent ones in its map, showed a fault that the stand-ins had not: a frozen site took 20 s to show. An answer that came after its round had ended counted for the next question too, so the site needed two turns.
With that mended, three freezes showed after 1.8, 2.0 and 11.2 s. The last waited for its turn, probably because an origin seldom hears two sites among so many absent ones.
