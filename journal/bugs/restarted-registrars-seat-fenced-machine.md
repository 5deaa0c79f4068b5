# Registrars that were named as stopped seat a fenced machine when they start again

**Found by** an independent model tester of restores. It is open. 0.7.0 has no [fences](../positions-and-fences.md), and [overbooks such a link](skipped-machine-overbooks-link.md) without this step.

**How it shows.** A machine is cut off, and the log goes on without it. A later group of registrars is down, so the operator names it with `map apply --stopped`, which closes the fence. Those registrars then start on the machine's side of the partition, and give it seats. Live grants reached 133% of the site's link.

**Cause.** `StoppedNodes.raise` notes in the log that a stopped registrar holds the fence, but that registrar's disk has nothing of it. `FenceKeeper` starts from its old file, and the registrar answers before it has read the log.

**Why it is open.** A registrar that starts cannot tell whether the log has gone on without it, or is down. These were weighed on paper, and none was built:

| Option | Price |
|---|---|
| A registrar gives no seats until it has read the log | After a power cut, every viewer has only the base layer until the operator rebuilds the log |
| Only those of later groups wait | The same for their viewers, also if two of them restart while the first group is down. It is the likeliest fix |
| A stopped registrar never counts as a holder | One dead group keeps a site on the base layer, and the map that would remove the group cannot be confirmed |

**What to do.** Start such registrars only where they reach the first group, or stop the fenced machine first. The overbooking ends once they read the log.

**Test.** `FenceKeeperTest.aRegistrarThatWasNamedAsStoppedHoldsTheFenceWhenItStartsOutOfTheLogsReach`, which is marked as a known bug.
