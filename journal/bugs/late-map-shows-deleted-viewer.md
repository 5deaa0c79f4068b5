# A site that was paused serves a crowd map with a deleted viewer

**Found by** an independent model tester of the trace stores, by reading. It is shown on the stores' logic, and not on real processes.

**How it showed.** A store's reply waited in a socket while the site was paused. The site then served that map as new, more than two minutes after a viewer in it had been deleted.

**Cause.** A map's age counted from the arrival of the reply.

**Fix.** It counts from the first query that the store has not answered, and a reply that nobody asked for is dropped. Replies name no query, so a link that held back two of one store's for minutes, with a new query between their arrivals, would still misdate the second.

**Cost.** After a lost query, a site may ask once more.

**Test.** `CrowdMapsTest.aReplyThatWaitedWhileTheSiteWasPausedShowsNoDeletedViewer`.
