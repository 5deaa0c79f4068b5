# A showing's tickets open late if another origin sold them

**Found by** two independent model testers, of the control log and of showings.

**How it showed.** One origin's clock was 15 minutes slow. The tickets that it sold for the other's showing were not open yet when that played.

**Cause.** A ticket took its times from the showing, but named the selling origin as the clock that they are on.

**Fix.** It names the showing's origin, and the sale goes by that clock too.

**Test.** `ShowingOfficeTest.aShowingsTicketsGoByItsClockWhoeverSellsThem`.
