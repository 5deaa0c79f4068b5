# A ticket that was sold after a revocation did not work

**Found by** an independent model tester of tickets and access.

**How it showed.** An origin missed a `revoke`, started first after a stop of the cluster, and sold the viewer a ticket. It heard bad ticket.

**Cause.** A ticket carries the serial of the latest revocation that its origin knows, and this origin knew none.

**Fix.** An origin that may be behind puts its wall clock there, since serials are the operator's clock. It notes that time in the rules, and a later revocation goes above it, so a fast origin's ticket can still be revoked.

**What is left.** The ticket is still dead if that origin's clock is behind the operator's by more than the time since the revocation. `AccessTest.aTicketFromAnOriginThatMissedARevocationWorksThoughItsClockIsBehind` shows it.

**Why no verdict on that ticket can be right.** Take an origin on another machine that hears nobody, and two histories.

1. `revoke` runs, and cannot reach the origin. A minute later the origin sells a ticket. Its clock is two minutes behind.
2. The origin sells a ticket. A minute later `revoke` runs, and cannot reach it. Its clock is right.

The command reads the same time and gets the same answers in both. The origin reads the same time and signs the same bytes. No message passes between the two until later, so every node ends in the same state. The ticket must work in the first history, and must not in the second. We refuse it, since another can be issued.

**Other ways.**

- The origin could declare, once it has caught up, that its tickets follow all that it has just learned. In the second history that brings a revoked ticket back.
- The origin could refuse to sell until it has caught up. That ends both histories, but an origin that is alone could then never sell, whatever its clock says, and the first origin of a new cluster is alone. An origin that is cut off while it runs would have to ask a majority before every sale.
- An independent model reviewer accepted the argument for today's requests. A seller that knows of the revocation could name its serial in a new field.

**Test.** `AccessTest.aTicketFromAnOriginThatMissedARevocationWorksUntilTheNextOne`.
