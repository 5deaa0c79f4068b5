# The dashboard hid or misstated figures

**Found by** a model that watched it during `demo --keep` and staged faults.

| It showed | Cause | Fix |
|---|---|---|
| A site that sent and hosted viewers only as a sender | A row kept its first notice | It shows all, and guests have a column |
| "is sending viewers to" with no name, and "Guests are 2 of its 0 viewers" | Guests included those still joining and viewers did not, so a site's own audience came out below zero | Both sums include them |
| A green "up" for a site that warned or stalled | It read only `problem` | Warnings, ignored edits and stalls over 1% are notices, for all nodes |
| "+8 since s3 went silent" for later newcomers | It was the neighbor's growth for as long as s3 was away | Sites count viewers who come having lost a site, and the figure stands after 15 s |
| 173 base misses in a chart and 198 in the row | Only the row went on over restarts | Both do, and each count names its period |
| A start-up of 60.0 s that was 79.4 s | A silent cap against false reports | The viewer's allowance of time bounds it, and every cut is counted |
| Few reports from a second crowd | Viewing ids came from the scenario's seed, so sites took them for old ones | On a real cluster they are random |

**Tests.** `FleetStateTest`, `DashboardPageIT`, `ViewingsTest` and `SimulatedViewerTest`.

**A fault of the fix.** To fit three notices in a row on a laptop, the page hid its chart of neighbors, also with two sites, and so just in a failover with a firework. `DashboardIT` failed on that once in two whole runs. Two sites now keep the chart, which `twoSitesKeepTheirChartOnALaptopHoweverManyNoticesTheyHave` requires.
