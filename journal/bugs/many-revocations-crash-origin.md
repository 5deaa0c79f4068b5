# With many revocations, a ticket sale ended the origin

**Found by** an independent model tester of the nodes and the checker.

**How it showed.** With 99,000 revocations and 120 stand-ins for sites, one sale ran the origin out of memory. Shows also counted towards the limit of 100,000.

**Cause.** Any change made the origin write all rules afresh for each asker.

**Fix.** A node remembers its last changes, and sends only those to an asker whose tag it once had. That needs nothing new of the asker, so it serves earlier versions too. The whole rules are written once and shared, and a node fetches them from one partner at a time. Only revocations count towards the limit.

**Test.** `AccessTest.theLastOf100000RevocationsWorksAndOnlyTheNewsTravels`.
