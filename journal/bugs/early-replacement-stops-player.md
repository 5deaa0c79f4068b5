# A replacement ticket that is not open yet stops a player

**Found by** an independent model tester of the players.

**How it showed.** A playing Java player was given a ticket that opens in 10 s, and stopped with `BAD_TICKET`. A new player waits for such a ticket.

**Cause,** by reading. `Player.receive` heeds the time until a ticket opens only before it knows the show.

**Open.** No test shows it.
