# One site's refusal stops a player that is early

**Found by** an independent model tester of showings.

**How it showed.** Home had the wrong keys, and the second site said when the ticket would open. The player stopped at that time, before it had dialed anybody.

**Cause.** Home's objection outlived the wait, which then passed for 3 s in which no other site had served. The page had the same fault once its countdown was over.

**Fix.** A site that finds the ticket only early clears the objections.

**Cost.** None is known.

**Test.** `ObjectionsTest.norDoesItOutlastTheWaitForATicketThatAnotherSiteFindsOnlyEarly`.
