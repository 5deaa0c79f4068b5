# The dashboard's clock keeps a page out of a showing

**Found by** an independent model tester of showings.

**How it showed.** The dashboard's machine was 15 minutes slow, and the page still counted down long after the start.

**Cause.** The page went by the `Date` header of its server. It asked the sites too, but only whether the ticket was good.

**Fix.** It counts down by a site's answer. It skips the question only if both the device and the dashboard say that the ticket is open, which spares a rush a handshake for each viewer.

**Cost.** A page whose device is slow waits for one answer, or 3 s for each dead site before it. While no site answers, it asks every 4 to 8 s.

**Test.** `BrowserPageIT.theCountdownGoesByTheSitesClockAndNotByThatOfThePagesServer`.
