# Another cluster's backup makes a restore leave out a show of one's own

**Found by** an independent model tester of the operator's tools.

**How it showed.** A backup of a cluster that had deleted a show's traces was restored into one that had not. A later restore of that cluster's own backup left the show out, with exit 0.

**Cause.** The foreign record of the delete went into the log and the stores, where it looked like one of their own.

**Fix.** A delete that only a backup knew is noted as imported. A restore that leaves a show out for such a delete alone says so, and exits with 3.

**Cost.** It asks also when the backup was the cluster's own, if the stores, the sites and the log had all lost that delete.

**Test.** `TraceStoresIT.theLogAloneDoesNotDropAShowForAnEarlierOrAForeignDelete`, and `DeletedShowsTest`.
