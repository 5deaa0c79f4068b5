# The table of sites was 0 to 7 px high on a laptop

**Found by** an independent model tester of the dashboard, in Chromium.

**How it showed.** With two to four edges in two or more named regions, at 1280x720, 1366x650 or 1536x730, no row could be read.

**Cause.** Each region took a line of cells 84 px high. The mosaic, the chart of neighbors and the events all had fixed least heights, and the table alone could shrink. The earlier tests of laptops named no regions.

**Fix.** Regions stand side by side. On a low screen a cell is one line, the mosaic's height is bounded, and the chart gives way.

**Failed attempt.** The first version changed only screens under 800 px, and kept cells of two lines. At 1280x800 it showed one row of two, and with eight regions at 1280x720 one row.

**Cost.** The chart of neighbors is hidden in windows under 800 px high, and with three or more edges up to 1,000 px.

**Test.** `DashboardFiguresIT#theTableCanBeReadOnALaptopThoughEachSiteHasARegion` asks which rows are really on the screen. The older check for overflow of the page passed with a table of no height.
