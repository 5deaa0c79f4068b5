# A ticket that was sold after a revocation did not work

**Fixed** with [the control log](../revocations-in-the-log.md). An origin now sells nothing until it has read the log, so it cannot have missed a revocation. `AccessTest.anOriginThatMissedARevocationSellsNothingUntilItHasIt` tests it. The rest of this page is from before.

**Found by** an independent model tester of tickets and access.

**How it showed.** An origin missed a `revoke`, started first after a stop of the cluster, and sold the viewer a ticket. It heard bad ticket.

**Cause.** A ticket carries the serial of the latest revocation that its origin knows, and this origin knew none.

**First fix.** An origin that may be behind dates its tickets, since serials are the operator's clock. The ticket was still dead if that origin's clock was behind by more than the time since the revocation, and [outlived later ones](fast-origin-ticket-outlives-revoke.md) if it was ahead.

**Second fix.** We had argued that no more could be done. An independent model reviewer saw that the argument leaves out the seller, who knows of the revocation. `revoke` now prints a `Receipt`, and a sale that names it carries that serial, whatever the clocks say.
`revoke` also keeps it with the operator's keys, where `lumen ticket` finds it. A storefront passes it as `after`.

**Cost.** None for a viewer who was never revoked, but for one look at the operator's disk. The keys folder gains a small file for each revoked viewer.

**Why no verdict can be right without a receipt.** Take an origin on another machine that hears nobody, and two histories.

1. `revoke` runs, and cannot reach the origin. A minute later the origin sells a ticket. Its clock is two minutes behind. It stops, and its clock is set right.
2. The origin sells a ticket, and stops. A minute later `revoke` runs, and cannot reach it. Every clock is right.

The command reads the same time and gets the same answers in both. The origin gets the same request, reads the same time and signs the same bytes. No message passes between the two until the clocks agree, so every node ends in the same state. The ticket must work in the first history, and must not in the second. We refuse it, since another can be issued.

That argument needs the process to end unheard. An independent model reviewer pointed out that one which lives on, and whose clock is slow, could be outvoted by three or more [witnesses](fast-origin-ticket-outlives-revoke.md).

**Failed attempt.** We let three or more witnesses date a sale whatever its origin's clock said. In `SaleDatesTest` the slow origin's ticket then stood. So did a revoked one, from an origin whose clock was right, once two of three witnesses were ten minutes ahead. Two registrars on one machine are two such witnesses.
A revocation that the origin confirms cannot be raised above their dates, since they may first hear that origin afterwards. A ticket would then come back to life after status 0. We kept that case as a row of the test.

**Other ways.**

- The origin could declare, once it has caught up, that its tickets follow all that it has just learned. In the second history that brings a revoked ticket back.
- The sites' clocks alone could date the sale, if the process that made it lives until they hear it. One site with a fast clock would then save a ticket from a revocation, even from one that the origin had confirmed.
- The origin could refuse to sell unless most registrars answer. It cannot tell which viewer was revoked, so nobody could buy a ticket while those registrars are down, although sites still serve the base layer then. Nor would that be enough, since a revocation [takes force without them](majority-side-origin-sells-dead-ticket.md).

**Tests.** In `AccessTest`, `aTicketFromAnOriginThatMissedARevocationWorksUntilTheNextOne` and `aSaleWithAReceiptFollowsThatRevocationAndNoLaterOneOnAnyClock`, and `FullAnswersTest.aTicketFollowsARevocationThatItsOriginMissedByItsReceipt`.
`AccessTest.aTicketFromAnOriginThatMissedARevocationWorksThoughItsClockIsBehind` is marked as a known bug.
