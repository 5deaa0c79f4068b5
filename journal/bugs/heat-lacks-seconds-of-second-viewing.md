# A heat map lacked seconds that eight had watched

**Found by** an independent model tester of the storefront.

**How it showed.** Where two songs met that each viewer had bought apart, the map had a hole.

**Cause.** A window's sample took one viewing of each viewer.

**Fix.** It takes each of up to 16 viewings that adds a second.

**Cost.** One more seek for each viewing.

**Test.** `CrowdMapsTest.eachOfAViewersViewingsInAWindowCounts`.
