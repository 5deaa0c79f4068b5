# A later dial puts a showing's viewer ahead

**Found by** a model that read the code behind [the peak's 13 breaks of order](../peak.md).

**How it showed.** In a test, a player whose bounds began anew from a dial of three round trips of 200 ms was 0.2 s ahead. At the peak, those 13 were viewers over 100 ms ahead, and no segment was out of turn.

**Cause.** The middle of a dial's bounds is a round trip ahead. Players allowed for that only until their first echoed bid, though bounds begin anew at any site that disagrees.

**Fix.** `ClockLead` remembers which kind of exchange gave its upper bound.

**A second cause.** A player took a sixth of a dial for its way back, however slow the dial was. In that peak, dials to a live site took 0.8 to 2.2 s, as they do when a SYN is lost or a connection waits in a queue, and all of that is lost on the way there.
In a test, a dial of 1.03 s put the viewer 167 ms ahead. A player now allows at most 100 ms for the way back of any exchange, so no delay can put it further than that ahead of its site's clock.

**What is not known.** The peak has not been played again, so which cause each of the ten untraced viewers had is not known. A site's own clock may also be off.

**Cost.** A viewer whose round trip is over 200 ms plays behind the others, by half of the excess.

**Tests.** `aSlowDialAtASiteThatDisagreesDoesNotPutTheViewerAheadOfIt` and `aDialThatIsSlowOnlyOnItsWayThereLeavesTheViewerUnderATenthOfASecondAhead`, in `ShowingClockTest`.
