# Rapid hops, far moves and late reads counted a report twice

**Found by** models that reviewed the fix for [a lost connection](lost-connection-counts-report-twice.md), and by reading.

**How it showed.** The player had missed a confirmation, every site answered, and the metrics still counted a stretch twice. It is shown on the sites' logic, and not on real processes.

| When | Cause | Fix |
|---|---|---|
| The player was back at a site before the other had asked | A site kept only its last report, and asked about only one of a viewing | It keeps the last of each of four stays, and asks about each |
| The two sites were no neighbors | Only neighbors were asked | If none has the very last report before, their neighbors are asked, and then all other sites |
| The first site read its report after it had answered | It counted what the asker had counted too | An answer leaves all earlier reports that come later to the asker |
| The player was paused | Reports were ordered by their time alone, so an older one could win | Their starts, stalls and moves count too |

**Rejected.** Asking every site at once: up to 240 requests a second at each of 120 sites. Asking beyond two hops after a site was silent: the neighbors of a crashed site would dial the whole fleet amid a failover.

**Cost.** An arrival from a site that is no neighbor takes one or two more rounds of requests. Beside silent sites its first report can reach the metrics 4 s late, in place of 2 s. The memory takes about 12 MB when full, and 30 MB if every viewing hops, by estimate.

**Tests.** `HeldReportsTest`. Of its 300 random schedules, 293 failed before.
