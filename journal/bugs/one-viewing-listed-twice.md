# One viewing is listed twice

**Found by** an independent model tester of tickets and viewing records.

**How it showed.** A player's first connection broke before its first report. `lumen viewings` listed that moment as a viewing beside the real one.

**Cause.** Only a report names a viewing, so the site wrote a record with no `sid`, as for a player that does not report.

**Fix.** Such a line is marked as a `piece`, and the command joins it to the viewing of that viewer and show in whose time it falls, at whichever site.

**Rejected.** The first plan matched connections by the hello's nonce, but a player draws a new one for each.

**Cost.** A new optional field. Lines that version 0.4 wrote are not marked, and stay apart.

**Test.** `ViewingsTest.connectionsThatEndBeforeAReportAreListedWithTheirViewing`.
