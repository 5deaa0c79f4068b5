# A restarted site is silent for 3 s while one origin is, and then calls valid tickets expired

**Found by** an independent model reviewer, who read the code and then showed it on real processes.

**How it showed.** With one origin and one neighbor paused, a site restarted. A viewer's first answer took 3.2 s and `/ready` took 2.8 s, three times of three. Each ticket that was valid at the dial and ran out meanwhile was called expired.

**The cause** had three parts.

- The handshake waited on its event loop for the first round of `ClockExchange`, and for the control log. All other connections of that loop waited too.
- That round waited for every origin and then for every neighbor, though any one of them tells all the clocks that it knows.
- The ticket was judged as of the end of the wait.

**The fix.** `TicketCheck.check` waits for nothing. While the site is starting, `Handshake` holds the request and looks again every 20 ms, within the bounds that all handshakes have. A site's first round ends with the first partner that tells it a clock. `TicketJudge` admits a ticket that was valid at any moment of its wait.

**What it costs.** Up to 20 ms more for a viewer that dials in a site's first moments. No format changes.

**Tests.** `ViewerPortTest.aViewerThatWaitsForAStartingSiteHoldsUpNobodyAndIsJudgedAsOfItsDial`, `ClockExchangeTest.aSiteThatOneOriginHasAnsweredDoesNotWaitForTheOther` and `TicketJudgeTest.aTicketThatWasValidAtAnyMomentOfItsWaitIsAdmitted`.
