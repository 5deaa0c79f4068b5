# A later dial puts a showing's viewer ahead

**Found by** a model that read the code behind [the peak's 13 breaks of order](../peak.md).

**How it showed.** In a test, a player whose bounds began anew from a dial of three round trips of 200 ms was 0.2 s ahead. At the peak, those 13 were viewers over 100 ms ahead, and no segment was out of turn.

**Cause.** The middle of a dial's bounds is a round trip ahead. Players allowed for that only until their first echoed bid, though bounds begin anew at any site that disagrees.

**Fix.** `ClockLead` remembers which kind of exchange gave its upper bound.

**What is not known.** The peak has not been played again, and ten of the 13 were never traced.

**Cost.** None is known.

**Test.** `aSlowDialAtASiteThatDisagreesDoesNotPutTheViewerAheadOfIt`, in `ShowingClockTest`.
