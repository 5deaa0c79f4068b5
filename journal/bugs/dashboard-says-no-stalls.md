# The dashboard says "Stalls 0" while everybody is stalled

**Found by** an independent model tester of monitoring.

**How it showed.** Once every viewer had been stalled for over a minute, the count fell to 0.

**Cause.** It counts the stalls that began in the last minute, and showed their time only beside a count above 0.

**Fix.** Stalled time always shows, and with no new stall the count reads "ongoing".

**Cost.** None.

**Test.** `DashboardPageIT.aStallThatOutlastsTheMinuteStillShows`.
