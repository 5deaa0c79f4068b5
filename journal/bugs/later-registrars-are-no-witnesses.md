# A good ticket never worked if only a later group of registrars was on another machine

**Found by** an independent model tester of the core.

**How it showed.** Origins, sites and the first registrars shared a host. A ticket from an origin that had missed a `revoke` heard "full" for good.

**Cause.** It is [that of the trace stores](sale-without-witness-is-called-revoked.md). Registrars of a later group hold no rules either, yet kept the origin's neighbors from dating its run.

**Fix.** Witnesses are sought only among the nodes to which `revoke` sends the rules. Both take them from `AccessPartners.holders`.

**Test.** `SaleDatesTest.soDoesALaterGroupOfRegistrars`.
