# One site's clock moved a showing by a minute (fixed)

**Found by** an independent model tester of places. A site whose wall clock was 60 s fast rebooted amid a showing while the origin was down. Its viewers skipped a minute, and stood still for a minute when the origin returned.

**Cause.** A site that has heard no origin judged passes by the registrars' clocks, but told a showing's start by its own.

**Fix.** It goes by the registrars there too. Its own clock is left only if it hears neither an origin, a neighbor nor two registrars.

**Cost.** None.

**Test.** `ClockExchangeTest.aSiteThatHasHeardNoOriginTimesShowingsByTheRegistrarsAndNotByItself`, which fails without the fix.
