# A new ticket without the AV1 twin stopped the player

**Found by** an independent model tester of the clients.

**How it showed.** A Java player was playing a film in AV1. Its application bought a new ticket from an origin that held only the H.264 show, and called `replaceTicket`. The player stopped for good with `UNKNOWN_SHOW`.

**Cause.** An origin names only a twin that it holds, and `replaceTicket` did not compare that claim. Every site then offered H.264, and a player cannot change its codec in mid-show.

**Fix.** Unless the player plays or prefers H.264, the call refuses a ticket that lacks its twin. Play goes on with the old ticket, and the application can buy another or open a new player. The page takes a new ticket only by opening a new player.

**Test.** `HeadsetCallsTest.aPlayerThatPrefersAv1RefusesATicketWithoutItsTwin`.
