# A site with no copy of the log calls every showing cancelled

**Found by** an independent model tester of the control log.

**How it showed.** A new site that reached no registrar or origin told a showing's viewers that it had been cancelled, so they tried no other site.

**Cause.** An empty copy has no cluster id, so each ticket looked like another cluster's and got the serial 0. The site had "heard" of that serial, and found no showing.

**Fix.** Only a copy that has caught up, and has reached the sale or has just been read, calls a showing cancelled. Any other answers that the site is full.

**Test.** `TicketJudgeTest.aSiteWithNoCopyOfTheLogCallsNoShowingCancelled`.
