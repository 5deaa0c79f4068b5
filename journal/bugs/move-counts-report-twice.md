# A report just before a move counts twice in the metrics

**Found by** reading, in search of a fix for [a report that is counted as its site is lost](report-counted-twice.md).

**How it showed.** With no fault at all, a player that moved within 200 ms of a report could miss its confirmation. The next site then counted that stretch again.

**Cause.** The confirmation waited for the session's next burst, and was dropped when the session ended.

**Fix.** A session that rests, is displaced or is sent away first sends the confirmations that it owes.

**Tried.** Confirming every report at once also worked, for one more write each. Those writes changed the course of the simulator's pinned schedules: four known late starts did not show, and seed 8005682 had a base layer 0.36 s late, whose cause was not looked into.

**Cost.** None.

**Test.** `ReportNoticesTest.aReportJustBeforeAMoveIsConfirmed`.
