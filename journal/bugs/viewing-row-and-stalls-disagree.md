# A viewing's row and its list of stalls disagreed

**Found by** an independent model tester of the dashboard.

**How it showed.** For a viewer who had moved, the row had 2 stalls and no last stall, and the list one stall with a time.

**Cause.** The row's time came from the last site's line, which had heard of no stall. The list has one entry for all stalls between two reports, and did not say so.

**Fix.** The time is the latest of all lines. The list gives each entry's count, and a last line for any that no site's line has, so it adds up to the row.

**Test.** `HeldReportsTest#aMovedViewingsLastStallIsTheLastThatAnySiteHeardOf`, `ViewingTablesTest`.
