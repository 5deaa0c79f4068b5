# A report can count twice in the metrics

**Open.** Found by a model that compared the metrics with the lab's scorer; see [what viewers got](../viewers-experience.md#against-the-scorer).

**How it shows.** A site counts a report, and is lost before the confirmation reaches the player. The next site counts the same stretch, of up to 10 s, again. Viewing records are not affected, since each holds the whole viewing.

**What was mended.** The confirmation [was also lost in ordinary moves](move-counts-report-twice.md), and [with the connection of a site that lived on](lost-connection-counts-report-twice.md).

**Why no fix is possible after a death.** Site A's counters are read by a scraper that tells nobody what it has read. Take two histories in which A gets a report and then dies for good.

1. A answers a scrape that includes the report, and dies. The next site, B, must not count the report.
2. A dies just before that answer leaves. B must count it.

Let A send any messages that it likes before it answers, to the player, to B or to a store. They are the same in both histories, and it sends none afterwards. So B does the same in both, and is wrong in one. Only the scraper could tell them apart, if it had a series for each viewing in place of sums.

**Not tried.** The argument covers only a site that dies for good. One that was paused or cut off could ask its neighbors on its return, and hold back as much from its later counts. One that wakes and reads an old report could ask before it counts. B could also ask sites that are not its neighbors.

**Rejected.** A player could treat every report that it has sent as counted. The metrics would then lose a stall in place of doubling one, just when a site fails, and an alert could stay silent. After a crash that would also be wrong more often, since the second history is the usual one: scrapes are seconds apart.

**Test.** `ViewingsTest.aReportWhoseConfirmationIsLostWithItsSiteCountsOnce`, marked as a known bug.
