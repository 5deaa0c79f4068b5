# A site that was paused serves a crowd map with a deleted viewer

**Found by** an independent model tester of the trace stores, by reading. It is shown on the stores' logic, and not on real processes.

**How it showed.** A store's reply waited in a socket while the site was paused. The site then served that map as new, more than two minutes after a viewer in it had been deleted.

**Cause.** A map's age counted from the arrival of the reply.

**Fix.** A query carries the site's time, the reply repeats it, and the map's age counts from then. With a store of an earlier version, it counts from the first query that the store has not answered.

**A first fix** had only that second rule. A link that held back two of one store's replies, with a new query between their arrivals, still misdated the second.

**Cost.** Eight bytes in each message, and a new type of reply, which only a site that sends its time gets.

**Test.** `CrowdMapsTest.aReplyThatWaitedWhileTheSiteWasPausedShowsNoDeletedViewer` and `theSecondOfTwoRepliesThatWereHeldUpShowsNoDeletedViewer`.
