# A routed page leaves its routing out of the start-up time

**Found by** an independent model tester of the clients and connectors.

**How it showed.** Pause the only site, open a link with `route=1`, and let the site go on 2.1 s after the page's first dial. `viewings --json` gave an `msd` of 816 ms. The same link without `route=1` gave 2,870 ms.

**Cause.** `start` in `app.js` makes the player only after `findHome`, and its reporter and playhead count from then. So up to 2.5 s of every routed start are missing. The Java player counts them.

**Fix.** The start-up time counts from before the search. The first picture is due within a second of then, as in the Java player.

**Cost.** Routed pages report longer starts than before, and more of them count as late.

**Test.** `BrowserViewerIT.theSearchForAHomeCountsInTheStart`.
