# The dashboard gave one site's name to two takeovers

**Found by** an independent model tester of the dashboard.

**How it showed.** Two machines died 20 s apart. A neighbor said "19 more viewers since s1-1 went silent", which had had 13.

**Cause.** A site only counted viewers who came from any lost site. The dashboard split that count by time, capped it, and then named the largest part beside the sum.

**Fix.** It keeps the [numbers of the viewings](dashboard-total-counts-mover-twice.md) that a site had at its last answer, and looks for them next door. Each loss has its own sentence, also when they overlap, and the badge has the sum.

**Test.** `FleetStateTest#aSiteBetweenTwoThatAreLostHasACountForEach`, `DashboardFiguresIT#eachTakeoverHasItsOwnCount`.
