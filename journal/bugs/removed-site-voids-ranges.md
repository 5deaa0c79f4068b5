# Removing a site ended all routing by address

**Found by** an independent model tester who followed the manual.

**How it showed.** One range named the removed site. Each node lost the whole table at its next restart.

**Cause.** One unknown site made the table bad, and the last good one was only in memory.

**Fix.** Such a line is skipped. The nodes warn of it, `map apply` names it, and `validate` still counts it as a mistake.

**Test.** `AddressRangesTest.aLineOfARemovedSiteIsSkippedAndNamed`.
