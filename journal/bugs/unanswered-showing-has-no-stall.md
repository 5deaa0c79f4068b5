# A showing's player that no site answers says that it has not stalled

**Found by** reading the fix of [a showing without a picture](showing-without-picture-has-no-stall.md).

**How it showed.** With every site down, `stats()` gave a stall of 0 however long ago the showing had started.

**Cause.** Only a site's word told the player of the start, and one figure served both `stats()` and the reports, in which a stall cannot be taken back.

**Fix.** Until a site has spoken, `stats()` goes by the ticket's `start_ms` and the device's clock. Reports and the playhead still go by the sites alone, so a wrong device clock reaches no record. The page needs no change, since it shows no such figure and says that no site answers.

**Cost.** On a device whose clock is fast, the figure is too high until a site answers, and then falls.

**Outcome.** Fixed in 0.7.0 as above. The same change, c8576a59, had once been undone because `ModuleBoundariesTest` let no player read the wall clock. That rule is there so that a step of the clock cannot move a deadline, and this reading moves none: `TicketText` takes it once, and it reaches only `stats()`. The rule now names that class beside the other readers of tickets.

Without that clock, a player that has heard from no site cannot tell the lobby from the show: it has the same ticket and the same silence in both. To count from its own opening would call a wait in the lobby a stall, which `ShowingClockTest.aSlowWayIntoTheLobbyIsNoStall` forbids. The ticket's dates say only that the present is later than the sale, which is of no use for a ticket that was sold well before the start.

**Test.** `HeadsetCallsTest.theWaitForAShowingThatHasStartedIsAStall` with its two controls, and `ShowingClockTest`'s `aPlayerThatNoSiteAnswersCountsItsStallByTheDevicesClock` and `aDeviceWhoseClockIsFastReportsNoStallAndIsCorrected`.
