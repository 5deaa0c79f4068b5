# A site refuses every new ticket and does not say why

**Found by** an independent model tester of the fixes for tickets.

**How it showed.** A site and the registrars restarted while every origin was down. The site answered a good ticket with *full*, and `/ready` said 200.

**Cause.** The refusal is a cost of [not trusting a site's own clock](site-clock-admits-expired-ticket.md), and stays where [the registrars cannot stand in](restart-without-origins-refuses-tickets.md). That fix did not report the state.

**Fix.** From 10 s after its start, such a site has a warning in its status and in `lumen_part_failing`. It logs it from 20 s, since origins that start with it may be slow.

**Why it stays ready.** It still admits passes. After a power cut every site may be in this state, and a balancer would then have no site for the viewers who hold them.

**Test.** `SiteMonitoringTest.aSiteThatHasHeardNoOriginsClockWarnsAndStaysReadyForPasses`.
