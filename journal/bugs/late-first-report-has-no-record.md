# A site that is short of CPU has no record of a viewing for 30 s

**Found by** an independent model tester, by reading. It is shown on the site's logic, and not on real processes.

**How it showed.** A player reports to such a site only every 30 s. Until then `lumen viewings` did not list the viewing, and a crash of the site left no record of it.

**Cause.** A player that can report got a record at its first report, or when its connection ended.

**Fix.** After 5 s with no report, the site lists and saves what the bids have shown, as a piece. The first report or the connection's end replaces it.

**Rejected.** An earlier first report would need new players, and adds load just where there is too much.

**Cost.** None for a player that reports in time.

**Test.** `ViewingsTest.aViewingWhoseFirstReportIsLateIsListedAndOutlastsACrash`.
