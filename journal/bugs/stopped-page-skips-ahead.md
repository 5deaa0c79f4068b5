# "Watch here" skips the seconds that were in the buffer

**Found by** an independent model tester of the browser viewer.

**How it showed.** A page that another device had stopped stayed in view. It later went on from a place that the viewer had never seen.

**Cause.** `Player.tick` returned early after a failure, but the page's timer went on advancing the playhead through the buffer.

**Fix.** A failure stops the playhead itself, and cuts the trace in hand into a chunk.

**Cost.** None is known.

**Test.** `BrowserPageIT.aStoppedTabStandsStillAndLeavesThePlaceAndTheTraceOfTheNextAlone`.
