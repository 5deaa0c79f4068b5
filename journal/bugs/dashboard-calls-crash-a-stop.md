# A site that was killed during its drain had "stopped after its drain"

**Found by** an independent model tester of the dashboard, in Chromium.

**How it showed.** The event was blue and calm, though the site's viewers had lost it.

**Cause.** Any draining node whose port closed counted as stopped.

**Fix.** It counts as stopped only if it was last seen empty. That alone would call an orderly stop a crash, since an edge whose drain took over 1.2 s ended the moment that its last viewer left. So the edge now stays for 1.2 s after that, and the dashboard asks a draining edge in every round, also in a large fleet.

**Cost.** An edge with viewers takes up to 1.2 s longer to stop.

**Test.** `DashboardFiguresIT#aSiteThatIsKilledDuringItsDrainHasNotStoppedAfterIt`, and `DashboardIT` for the orderly stop.
