# Four small faults of the dashboard

**Found by** an independent model tester of the dashboard.

**How it showed.** A dead machine kept its "+6". At 1280 x 800 a machine's charts ran out of its panel, and its warnings stopped in mid-sentence. A heat map was refused for the short id that `viewings` prints, and said "signal timed out" while origins hung.

**Cause.** Takeovers were never taken back. The warnings were the only part of the panel that could shrink. The origins' reports took only whole ids and titles, and the page showed the browser's own error.

**Fix.** A site that is lost loses its takeovers. Warnings keep their height, and the panel scrolls. Reports take eight or more first digits of an id, unless a title is the same. The page says that no origin has answered.

**Test.** `FleetStateTest#aSiteThatIsLostInTurnHasTakenNobodyIn`, `DashboardFiguresIT#aMachinesWarningsAreWholeAndItsChartsStayInItsPanel`, `DashboardFiguresIT#aHeatMapThatIsNotAnsweredNamesTheOrigins`, `StorefrontIT#theDashboardDrawsTheHeatMap`.
