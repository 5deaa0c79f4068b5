# A replaced ticket keeps the old showing

**Found by** an independent model tester of showings.

**How it showed.** A viewer with a plain ticket stayed in a cancelled showing's lobby, and one who was given a showing's ticket did not come into step.

**Cause.** `replaceTicket` compared only the viewer and the show, while a player's abilities and clock are those of its first ticket.

**Fix.** It refuses a ticket for another showing, and says to open a new player. Following it could take the playhead back.

**Cost.** An application that relied on the call gets a `BadInputException`.

**Test.** `HeadsetCallsTest.aTicketIsReplacedOnlyByOneForTheSameShowing`.
