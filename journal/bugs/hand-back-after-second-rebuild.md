# A revocation that comes back after a second rebuild can end a later ticket (open)

**Found by** a model, while it [fixed the common case](hand-back-ends-later-ticket.md).

**How it shows.** A restore loses a revocation, and the log is started without the node that has it. The viewer buys a ticket. The log is rebuilt again, as after a power cut, before that node has handed the revocation back. If the lost branch had an election or a restart of its own before the revocation, the ticket now ends.

**Why it stays.** Two histories leave the same entries on every disk:

| | First | Then | Then |
|---|---|---|---|
| The ticket must play | Branch A revokes | The cluster is restored, and branch B sells | B reboots, and A's node returns |
| The ticket must end | Branch B sells, and is backed up | The cluster is restored, and branch A revokes | B is restored, and A's node returns |

Only wall clocks could tell them apart. A restored machine's clock is often wrong, and a wrong one would then undo a revocation. So the ticket ends, and the shop can sell another.

**Test.** `HandBackStoriesTest.soDoesOneOfALostGeneration` is the first history, and is marked as a known bug. `itEndsATicketFromAGenerationThatWasLeftAndRestoredAgain` is the second.
