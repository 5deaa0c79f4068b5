# A registrar that had been cut off let a site admit a revoked ticket

**Found by** an independent model tester of the cluster under partitions.

**How it showed.** One registrar was cut off during a `revoke` that exited with 0. A site started with an old disk, reached only that registrar, and admitted the ticket.

**Cause.** A node that had once [caught up](stale-registrar-vouches-for-site.md) vouched for others as long as it ran. That is sound for origins and sites, since `revoke` fails if it misses one. It does not fail for a registrar.

**Fix.** A registrar counts only as one of a majority.

**Cost.** A site that starts and reaches one registrar and no other node admits nobody.

**Test.** `AccessTest.oneRegistrarDoesNotVouchForASiteThoughItHasRunAllAlong`.
