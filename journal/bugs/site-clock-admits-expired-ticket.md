# A site with a slow clock admitted an expired ticket

**Found by** an independent model tester of tickets and access.

**How it showed.** After a power cut, registrars and a site came up before any origin. The site's clock was an hour behind.

**Cause.** With no origin heard, the site's own clock could admit a ticket, though it could not refuse one.

**Fix.** The site answers full until some origin's clock has reached it. If that is not the ticket's own origin, its clock and the site's must both allow the ticket. Passes, which last 36 hours more, still go by the best clock at hand.

**Cost.** After a stop of the whole cluster, no new viewing began until an origin had run. [A later fix](restart-without-origins-refuses-tickets.md) lets the registrars stand in.

**Test.** `TicketJudgeTest.aSiteThatHasOnlyItsOwnClockSendsTheViewerOn`, which used to expect the admission.
