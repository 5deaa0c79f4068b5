# A ticket that was sold after a revocation did not work

**Found by** an independent model tester of tickets and access.

**How it showed.** An origin missed a `revoke`, started first after a stop of the cluster, and sold the viewer a ticket. It heard bad ticket.

**Cause.** A ticket carries the serial of the latest revocation that its origin knows, and this origin knew none.

**Fix.** An origin that may be behind puts its wall clock there, since serials are the operator's clock. It notes that time in the rules, and a later revocation goes above it, so a fast origin's ticket can still be revoked.

**Not chosen.** Refusing the sale: the origin cannot tell this from being the first node of a new cluster.

**What is left.** The ticket is still dead if that origin's clock is behind the operator's by more than the time since the revocation. `AccessTest.aTicketFromAnOriginThatMissedARevocationWorksThoughItsClockIsBehind` shows it.

**Test.** `AccessTest.aTicketFromAnOriginThatMissedARevocationWorksUntilTheNextOne`.
