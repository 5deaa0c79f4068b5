# The dashboard showed another site than its address named

**Found by** an independent model tester of the dashboard.

**How it showed.** `?site=` with the id of a site of several machines, or a mistyped one, gave the busiest site's figures with no word, also from the API.

**Cause.** Only edges' ids were matched, and anything else counted as no choice.

**Fix.** A site's id gives its first edge. The API answers an unknown id with 404, and the page says so as it falls back to the busiest.

**Test.** `DashboardFiguresIT#anAddressThatNamesASiteShowsOneOfItsMachinesAndAWrongOneSaysSo`, `DashboardTest`.
