# A cancelled showing's tickets work again when it is scheduled anew

**Found by** an independent model tester, by reading.

**Cause.** A ticket named its showing by name and start alone. So an operator who cancelled a showing, and scheduled the same name for the same time, brought the cancelled tickets back.

**Fix.** The schedule keeps the log's index of each scheduling, and a ticket must have been sold at or after it. Tickets already held that index, for revocations.

**A second fault.** A request with `in_s` that was repeated after a lost answer came to another start, and was refused as another showing. Within a minute it now gets the first one's start.
A `cancel` that is repeated in that way still said that there is no such showing. [An id for each command](late-cancel-ends-next-showing.md) later mended that, and replaced the minute.

**Tests.** `TicketJudgeTest.aCancelledShowingsTicketStaysDeadWhenTheSameIsScheduledAgain` and `BrowserFrontDoorIT.aRequestForAShowingMayBeRepeatedAtAnotherOrigin`.
