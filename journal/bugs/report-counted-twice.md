# A report can count twice in the metrics

**Open.** Found by a model that compared the metrics with the lab's scorer; see [what viewers got](../viewers-experience.md#against-the-scorer).

**How it shows.** A site counts a report and is lost before its confirmation reaches the player. The next site counts the same stretch, of up to 10 s, again. Viewing records are not affected, since each holds the whole viewing.

**Why no exchange of messages mends it.** The next site hears the same from the player whether the first site died just before it read the report, or just after it had counted it and been scraped. Whichever it does is wrong in one of those cases. Counting only after a further message moves the doubt to that message.

**Rejected.** A player could treat every report that it has sent as counted. The metrics would then lose a stall in place of doubling one, just when a site fails, and an alert could stay silent. A true fix needs one store that counts for all sites and outlives each, which sums that every site exports for itself cannot be.

**Test.** `ViewingsTest.aReportWhoseConfirmationIsLostWithItsSiteCountsOnce`, marked as a known bug.
