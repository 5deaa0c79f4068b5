# A stall was shorter on the dashboard than in its record

**Found by** an independent model tester of the dashboard.

**How it showed.** A viewer stalled until it was disconnected. `viewings` gave 12.3 s, and the dashboard 2.3 s. "ongoing" could also stay for a minute after a stall.

**Cause.** A player reports a stall as it begins, and then every 10 s. The record added what the bids showed after the last report. The metrics left that out, since the next site would count it from the next report; but there may be none.
"ongoing" stood for stalled time with no stall that began in the minute, which says nothing of the present.

**Fix.** The site counts that part as the connection ends, and adds it to the last report that it keeps for the next site's question. So a later report counts only the rest. If the next site has asked already, it is left to that one.
The page says "≥1" in place of "ongoing".

**Test.** `HeldReportsTest#aStallThatOutlastsItsLastReportCountsAsItsRecordHasIt` and the two after it; `DashboardPageIT`.
