# A leaked key still signed paths of plain renditions

**Found by** reading `PlainOffice` beside `TicketJudge`.

**How it showed.** After `keys retire-tickets --idle-s 0`, an origin still answered a signed path of that key with 200. Whoever had the key's secret could sign any segment of any plain rendition, for good.

**Cause.** A path's signature was checked against the secret alone, which the control log keeps after the key has ended. Only tickets and passes were asked about their key.

**Fix.** Both ask `TicketJudge.hasEnded`. An origin that has not caught up with the log answers a signed path with 503, as it does a ticket.

**Test.** `ConcertIT.thePlainRenditionPlaysWithinItsTicket` got 200 without the fix.
