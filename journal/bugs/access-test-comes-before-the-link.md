# A test's viewer came before its site had a link

**Found by** a whole run on a crowded machine: `AccessTest#aPassOutlivesItsTicketTheOriginsTheLogAndItsSite` waited 30 s for a pass.

**Cause.** The test connected as soon as an origin sold tickets. A site that has just started has no room until a registrar answers, since another machine may hold its link. A player tries again, but the test's viewer does not, and its wait skipped the goodbye. The test's first lines alone failed so in 5 of 55 tries.

**Wrong guesses.** That the ticket of 4 s had run out, that the site had not caught up with the log, or that it was short of CPU. The goodbye said "no room", with 2,000 places free and none of the link. Waiting for the log alone passed 55 of 55, but only because it takes about as long.

**Fix.** The test waits until the site has its link, and fails at once at a goodbye that it does not expect. No assertion or limit changed.
