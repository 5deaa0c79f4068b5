# A restarted dashboard showed every node as down

**Found by** an independent model tester of the dashboard, in Chromium.

**How it showed.** For half a second, an open page said that no site, origin or registrar was up, in red.

**Cause.** A node that had not been asked yet had the health `silent`. Only a site's own badge told the two apart; the header and the charts did not.

**Fix.** Such a node is `unasked`, and has no point in the charts. A total is a dash until all its nodes have been asked, which in a large fleet takes some seconds.

**Test.** `DashboardFiguresIT#aDashboardThatHasJustStartedCallsNoNodeDown`.
