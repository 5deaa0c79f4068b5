# After a restore with copied keys, `retire-tickets` ends advance tickets

**Found by** an independent model tester of the control log's fixes.

**How it showed.** Back up the data folders. Rotate the ticket key, wait until the new one signs, and sell a ticket that opens in a month. Restore the data, and copy the current keys folder into place, as on a new machine. Start the cluster, rotate again, and run `keys retire-tickets`. It keeps the first key for 373 days, but retires the second, and the ticket hears that its key is retired. If the keys folder is not copied, both keys are kept.

**Cause.** `TicketOffice.keysUsedSoFar` gives only the keys up to the one that signs now. A copied key looks new to `SigningSchedule.atStart`, and the log has lost that it signed, so it waits out its delay again, by default 300 s. `LostSales.keepKeys` runs once, during that delay.

**Fix.** Every key that the origin holds is kept. The note has an id of its own, since a key that is on record as having signed skips its delay. That was why the first fix had left such keys out.

**Test.** `ControlLogIT.afterARebuildTheKeysThatCouldHaveSignedAreKeptForTheLongestAdvance`.
