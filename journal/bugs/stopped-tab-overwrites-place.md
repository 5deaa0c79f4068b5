# A stopped tab undoes the place of the tab that took over

**Found by** an independent model tester of the browser viewer.

**How it showed.** A second tab watched to 3:24 and was closed. "Watch here" in the first tab went on from where that one had stopped.

**Cause.** See [the lost trace](stopped-tab-overwrites-trace.md). The newest entry also won, whatever had changed in it.

**Fix.** A place has its own stamp, which rises only when a tab that has not stopped moves its playhead or its gaze.

**Cost.** None is known.

**Test.** `BrowserPageIT.aStoppedTabStandsStillAndLeavesThePlaceAndTheTraceOfTheNextAlone`.
