# An emptied machine took an old cluster for a new one, and admitted a revoked ticket

**Found by** an independent model tester of the fixes for tickets and caches.

**How it showed.** One registrar was cut off during a `revoke`. A machine with an origin, a registrar and a site then got a new disk, and reached only that registrar. The site admitted the ticket.

**Cause.** An origin and most registrars may begin a cluster unless a node shows that it is old. Only a node that had restarted with its disk showed that, and this registrar had run all along. That rule had come with [an earlier fix](cut-off-registrar-vouches-for-site.md).

**Fix.** A registrar tells which origins' processes it knew when it caught up. The cluster counts as new only if the asker has heard one of them too.

**Not chosen.** To take any registrar that has caught up for a sign of age. In a new cluster, the first to catch up would then hold the others back.

**Test.** `AccessTest.emptiedNodesAndARegistrarThatHasRunAllAlongAreNoNewCluster`.
