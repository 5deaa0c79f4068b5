# A refusal of the old ticket stops a player that has been given a new one

**Found by** reading the code for [another bug of `replaceTicket`](early-replacement-stops-player.md).

**How it showed.** In a unit test, one site refuses a revoked ticket and the other is silent, so the player waits 3 s for it. The application replaces the ticket near the end of that wait. The player stopped with "revoked" before any site had answered the new ticket.

**Cause.** The `Objections` outlived the ticket that they were about.

**Fix.** A new ticket clears them.

**Cost.** None is known.

**Test.** `ObjectionsTest.aRefusalOfTheOldTicketDoesNotCountAgainstTheNew`.
