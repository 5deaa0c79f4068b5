# A report can count twice in the metrics

Found by a model that compared the metrics with the lab's scorer; see [what viewers got](../viewers-experience.md#against-the-scorer).

**How it showed.** A site counts a report, and is lost before the confirmation reaches the player. The next site counts the same stretch, of up to 10 s, again. Viewing records are not affected, since each holds the whole viewing.

**What was mended.** The confirmation [was also lost in ordinary moves](move-counts-report-twice.md), [with the connection of a site that lived on](lost-connection-counts-report-twice.md), and [in rapid hops and far moves](hops-count-report-twice.md).

**Why one series cannot be exact after a death.** Site A's counters are read by a scraper that tells nobody what it has read. Take two histories in which A gets a report and then dies for good.

1. A answers a scrape that includes the report, and dies. The next site, B, must not count the report.
2. A dies just before that answer leaves. B must count it.

Let A send any messages that it likes before it answers, to the player, to B or to a store. They are the same in both histories, and it sends none afterwards. So B does the same in both, and is wrong in one. Only the scraper could tell them apart, if it had a series for each viewing in place of sums.

**Failed attempts for a site that returns.** That argument covers only a site that dies for good. Two fixes were built for one that is cut off, and run on the sites' logic.

1. B waits with the report until A answers. The totals are then right once A is back. But B cannot tell a dead site from one that is cut off. A had counted and confirmed 10 s, and died. B's report of 10 s more and a stall of 3 s was never counted, so the stalls of every crash would be missing. Any limit on the wait brings the bug back for a longer cut.
2. B counts at once, asks again when A is back, and holds the surplus back from its later counts. A counter cannot fall, so 11 s played and 3 s stalled stayed at 21 and 6 after A's return. A real stall of 3 s that came next then added nothing. That turns one wrong rate into two, and can silence an alert.

A paused site that wakes and reads an old report leaves it to B if it has read B's question first, and otherwise counts it. To have it ask before it counts was not tried.

A site also gives up on those over two hops away once a nearer one is silent, and on a viewer's fifth arrival while it waits for answers.

**Rejected.** A player could treat every report that it has sent as counted. The metrics would then lose a stall in place of doubling one, just when a site fails, and an alert could stay silent. After a crash that would also be wrong more often, since the second history is the usual one: scrapes are seconds apart.

**Fix.** The next site does not decide. If no site has the report just before, and one that was asked is silent or has run for less time than the viewing, the stretch goes to `lumen_site_uncertain_*`. The ordinary series are then a lower bound, and with these an upper one. The same holds where a site gives up asking. The stall alert adds both, and the dashboard shows a range.

**Cost.** A report does not say which report was last confirmed, so the first one after nearly every crash is uncertain, with the failover's stall and move. The series by show lack it.

**Tests.** `ViewingsTest.aReportWhoseConfirmationIsLostWithItsSiteCountsOnce` and the one after it.
