# A machine with its site's id opened its sibling's panel

**Found by** an independent model tester of the dashboard.

**How it showed.** It happened when that machine was not the first of its site.

**Cause.** The first edge that matched by its own id or by its site's was taken.

**Fix.** An edge's own id comes first.

**Test.** `DashboardFiguresIT#aMachineWithItsSitesIdHasItsOwnPanel`.
