# An origin's or registrar's warning was only in a tooltip

**Found by** an independent model tester of the dashboard, in Chromium.

**How it showed.** The header said "1 warns". With a keyboard or a phone, the text could not be had.

**Cause.** Only sites have a panel, and the other nodes' texts went into a `title`.

**Fix.** The header lists them, problems before warnings. On a laptop they take the empty space beside the counts; a line of their own took room from the table.

**Test.** `DashboardFiguresIT#whatAnOriginOrARegistrarSaysIsOnThePage`.
