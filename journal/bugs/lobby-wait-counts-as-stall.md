# A slow way into a lobby counts as a stall

**Found by** an independent model tester of showings.

**How it showed.** A far browser, and a Java player whose site was paused for 4 s, came half a minute early and played with no gap. Their records had stalls.

**Cause.** A late start counted from about a second after opening, before any site had said that the start was later.

**Fix.** The first word of the start takes back any wait before it. A report's figures must never fall, so a player with a showing's ticket tells of no stall until then.

**Cost.** A viewer of a showing whom no site ever welcomes reports no stall, since only a welcome brings the start.

**Test.** `aSlowWayIntoTheLobbyIsNoStall`, in `ShowingClockTest`.
