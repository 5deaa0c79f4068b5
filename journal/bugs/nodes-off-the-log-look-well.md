# Nodes that could not follow the control log looked well (fixed)

**Found by** an independent model tester of restores, and a model reader of the code. Trace stores whose copies had parted from a restored log were ready, while every export and delete failed. A site behind a tunnel that dropped large packets never got a snapshot, admitted a revoked ticket, and had no warning. `status` exited with 0 both times.

**Causes.** A store may save while the log is out of reach, and that exception also covered a store that rejects the log for good. The site heard the leader in every small page, swallowed the failure of each download, and kept asking the same member although an origin was in full reach. And `status` did not count a warning about the log.

**Fix.** A store that rejects the log is not ready. A follower gives every other source a turn before it asks one again whose snapshot did not arrive, and warns once it has been behind for 3 s. Members name nodes that knock and are not on the map. `status` exits with 3 for each of these, and for a node that hears no leader.

**Cost.** `status` now exits with 3 while a site is cut off from the log, where it printed a note and exited with 0.

**Tests.** Three stories in `LogReadinessTest`, and `LogWatchTest.aTraceStoreIsReadyWithoutTheLogButNotWhileItRejectsIt`. Each fails without its part of the fix.
