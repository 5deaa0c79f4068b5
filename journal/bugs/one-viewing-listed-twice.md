# One viewing is listed twice

**Found by** an independent model tester of tickets and viewing records.

**How it showed.** A player's first connection broke before its first report. `lumen viewings` listed that moment as a viewing beside the real one.

**Cause.** Only a report names a viewing, so the site wrote a record with no `sid`, as for a player that does not report.

**Fix.** Such a line is marked as a `piece`, and the command joins it to the viewing of that viewer and show in whose time it falls, at whichever site.

**Rejected.** The first plan matched connections by the hello's nonce, but a player draws a new one for each.

**Cost.** A new optional field. Lines that version 0.4 wrote are not marked, and stay apart.

**Test.** `ViewingsTest.connectionsThatEndBeforeAReportAreListedWithTheirViewing`.

## Again, after a return home

**Found by** a model tester, once: a site was killed and came back, and at the film's end the sitting had a second, empty viewing.

**Cause,** by reading. A player that goes back home calls itself a newcomer, so its piece was `first`, which fits only a viewing that is heard of later. A site that has just restarted is often short of CPU, and a player then reports only every 30 s. So a viewer who closed the page in that time, or was listed in it, had two viewings. A steered move did the same.

**Fix.** The rejected plan was nearly right. A hello's *counter* ends in 24 bits of the viewing's number, by which a player knows its own connections. A piece now keeps those as its `mark`, and joins the viewing that has them, whenever that was. Pieces of a player that never reported join each other. The rule by time stays for stored lines and other clients.

**Tests.** `ViewingsTest.aPlayerThatHasGoneBackHomeAndNotReportedThereIsOneViewing`, and the two after it.
