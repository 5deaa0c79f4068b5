# A new ticket that is not open yet stops a playing Java player

**Found by** an independent model tester of the clients and connectors.

**How it showed.** Call `replaceTicket` on a playing player with a ticket that opens in 10 s. It stopped for good with `BAD_TICKET`. A new player with such a ticket waited and played.

**Cause.** Only a player that had never been welcomed heeded the time in a goodbye. Any other took "not open yet" for a refusal.

**Fix.** As in the browser, that goodbye clears the `Objections` and counts as a failed try. The buffer plays on, `trouble()` names the opening, and the player dials until a site lets it in. The browser has no `replaceTicket`, and needed no change.

**Rejected.** A newcomer's wait dials nobody for up to 40 s, so in mid-play one site with a wrong clock could keep the player from all others. The call cannot refuse the ticket, since a player reads no wall clock.

**Cost.** Such a player dials about once a second until the opening, and stalls once its buffer is empty. It does not go back to its old ticket.

**Test.** `ObjectionsTest.aPlayingPlayerWaitsForANewTicketThatIsNotOpenYet`.
