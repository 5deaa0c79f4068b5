# A fresh ticket with no twin stops a player of AV1

**Found by** an independent model tester of the clients.

**How it showed.** Publish a film in H.264 and AV1, and copy only the H.264 show to the second origin, which is the manual's first step. A Java player plays AV1 with a ticket of the first origin. Give `replaceTicket` one that the second origin has sold for the same viewer and title. The call was accepted, and the player stopped for good with `UNKNOWN_SHOW`, though both shows were published and its site was serving the AV1 one. With a fresh ticket of the first origin it played on.

**Cause.** `ShowList.twinOf` leaves the claim `twin` out if the origin lacks that show, or its read fails. `TicketText.sameViewing` does not compare the claim. The site then welcomes the player with the H.264 manifest, which it takes for a withdrawn show.

**Open.**
