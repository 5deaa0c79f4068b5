# A typo in the cluster file made `up` stop every node

**Found by** an independent model tester of the operator's procedures.

**How it showed.** The file got a typo while `up` waited for a drained site. When the site got ready, `up` ended.

**Cause.** The dashboard read the file afresh as it started, and its failure left the block that owns the nodes. So did a failure to read the keys, a failure to launch one node, and status 2 from a node that had run for days.

**Fix.** The dashboard starts from the last good reading. Once the cluster has started, those failures are printed and the nodes run on.

**Test.** `UpIT`.
