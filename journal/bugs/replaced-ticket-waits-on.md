# A waiting player ignores a ticket that is open for up to 40 s

**Found by** an independent model tester of the clients and connectors.

**How it showed.** Open a Java player with a ticket that opens tomorrow. Once it waits, call `replaceTicket` with one that is open now. The first frame came after 30 s, and `trouble()` went on naming tomorrow. A new player with that ticket played within 2 s.

**Cause.** `Player.replaceTicket` leaves `earlyUntilUs`, `whyEarly` and the playhead's hold as they were, so `tick` dials nobody until the next recheck.

**Fix.** A new ticket ends the wait, and begins any search for a home anew. Its first picture is due a second later.

**Cost.** None is known.

**Test.** `ObjectionsTest.aPlayerThatWaitsForItsTicketToOpenPlaysAtOnceWithAnother`.
