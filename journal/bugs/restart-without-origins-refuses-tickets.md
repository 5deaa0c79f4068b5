# After a power cut no new ticket played until an origin had run

**Found by** an independent model tester of the fixes for tickets.

**How it showed.** The whole cluster stopped, and came back without its origins. A site answered a good ticket with *full*.

**Cause.** [An earlier fix](site-clock-admits-expired-ticket.md) stopped a site from trusting its own clock, and gave it nothing else.

**Fix.** `RecalledClocks`: each node saves how far each origin's clock is from its own. A site that has heard no origin admits a ticket if it and most registrars of the first group recall that clock, and all who do allow the ticket. One wrong clock can delay a viewer, but admits nobody.

**Not chosen.** The registrars' plain clocks. An origin whose own clock is an hour ahead would then have its tickets admitted for an hour after their expiry.

**Limit.** If the site and every registrar that it hears lose time during the stop, but no more than it lasted, they see exactly what they would after a shorter stop, and [admit a ticket that expired](all-clocks-behind-admit-expired-ticket.md) in the lost time. The only alternative is to refuse every ticket after every such stop.

**Cost.** `access.json` gains a field, and is rewritten when an offset changes by a second. A ticket is refused within a second of either end of its life.

**Test.** `AccessTest.aTicketPlaysAfterAStopOfTheWholeClusterWithEveryOriginStillDown` and `aTicketThatHasExpiredDoesNotThoughSomeClocksLostAnHour`.
