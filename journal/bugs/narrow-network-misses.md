# A network that carries less than its stated link can make base layers late (open)

**Found by** the project's own runs; see [the network's rate](../network-rate.md#what-it-costs-and-what-it-cannot-do) and [a narrow bucket](../narrow-bucket.md).

**How it shows.** When 40 viewers join in a second behind a queue of 1 s, and their base layers take five sixths of the network, one simulated seed of six misses two deadlines.

**Cause.** A site needs about half a second to notice, and has filled the queue with sharp tiles by then. No new fix has been tried.

**Test.** `NarrowNetworkTest.aRushWhoseBaseLayersJustFitIsOnTime`, which is expected to fail.
