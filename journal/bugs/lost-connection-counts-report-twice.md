# A report counts twice in the metrics after a lost connection

**Found by** a model that reviewed the argument about [a site that is lost](report-counted-twice.md).

**How it showed.** A site counted a report, and the connection was lost before the confirmation reached the player. The next site counted the same stretch again. So did the same site, if the player came back after more than 10 s.

**Cause.** Only the player carried the news of what had been counted, and a site forgot it with the record.

**Fix.** A site remembers the last report of its latest 65,536 viewings, by a hash. If a report's number shows that the one before went elsewhere, the site holds it back, asks its neighbors for theirs, and counts only what is beyond. A neighbor names only a report with a lower number, or two sites could each leave a stretch to the other.

**Rejected.** Telling the neighbors when a connection ends: the player has moved by the time that its site notices. Telling them of every report would cost 200 messages a second for each.

**Limit.** A site waits 2 s for an answer. [Rapid hops, far moves and late reads](hops-count-report-twice.md) were mended later.

**Cost.** While viewers arrive, a site sends each neighbor up to two requests a second. An arrival's first report reaches the metrics up to 0.5 s later, and seconds later beside a silent neighbor. The memory takes about 9 MB when full, by estimate.

**Test.** `ViewingsTest.aReportWhoseConfirmationIsLostWithItsConnectionCountsOnce`, `anArrivalIsCountedWholeIfNoNeighborHasTakenAnEarlierReport` and `aPlayerThatComesBackAfterItsRecordWasClosedIsCountedOnce`.
