# A good ticket was called revoked for want of a witness

**Found by** an independent model tester of the [fix for fast origins](fast-origin-ticket-outlives-revoke.md), which caused it.

**How it showed.** An origin missed a `revoke`, and sold that viewer a ticket without the receipt. Every clock was right.

1. With origins, registrars and sites on one machine and a trace store on another, the ticket never worked.
2. With a site beside the origin, the viewing ended as revoked when the other machines came back. Seconds later the same ticket was welcome.

**Causes.** A node on the origin's machine may date its run only if no node is elsewhere. Trace stores counted as such nodes, but they hold no rules and date nothing.
And a site that heard of the revocation before any witness had heard the origin took no date for too early a date.

**Fix.** Trace stores do not count. While such a run answers and has no witness, the site tells such a newcomer that it is full, so the player tries again. A viewing that is under way gets 5 s for a witness to be found.
The first version ended that viewing at once, as full, which the tester's script rightly rejected.

**Rejected.** The site beside the origin could be a witness of last resort. A machine with a fast clock would then save a ticket from a revocation again.

**Cost.** That viewer cannot begin until a witness has heard the origin. If the ticket was really revoked, and dated by a fast clock, its viewing lasts 5 s longer.

**Tests.** `SaleDatesTest.aTraceStoreElsewhereLeavesTheOriginItsWitnesses` and `TicketJudgeTest.aSaleThatIsDatedAfterARevocationIsNotCalledRevokedWhileItMayGetAWitness`, and `TicketWatchTest.aViewingThatTheSiteCannotJudgeIsSentOnAfterFiveSeconds`.
