# A restore brought a deleted viewer back, past a site that knew of the delete

**Found by** an independent model tester of the operator's tools.

**How it showed.** The central machines had lost their disks, and the control log awaited its rebuild. The only site that remembered the delete was not in the operator's file. `traces restore` exited with 0.

**Cause.** The command [went by the file](commands-go-by-old-file.md), and so found no site silent.

**Fix.** Without the committed map, a restore into rebuilt stores needs `--despite-silent-sites`. Even then it asks the sites of the newest map that any node has. `traces forget` had the same gap, and refuses too.

**Cost.** After a total loss, the control log is rebuilt before the traces are restored.

**Test.** `CommittedMapTest.withoutTheLogRebuiltStoresAreRestoredOnlyOnTheOperatorsWord`.
