# A page that is reloaded while it waits loses its pass

**Found by** an independent model tester of the clients and connectors.

**How it showed.** Pause the only origin, and open a link with `life_s` 12 at a site that lacks the show. Reload after the ticket has expired, and let the origin go on. The page stopped with "This ticket has expired". Without the reload it played.

**Cause.** `save` in `app.js` notes nothing until `receiver.title` is set, which takes a welcome. A pass that comes during the wait is never stored.

**Fix.** Before a welcome, the page saves its pass, and nothing else. A site that keeps a viewer waiting for the show sends the pass meanwhile.

**A wrong guess.** The page alone was mended first, and the tester's script still failed. A site sent a pass only with a burst, which takes a welcome. A viewer who waits for a place still gets none.

**Cost.** A viewing now begins once a site has admitted the viewer, even if the show never comes. [A standby](no-pass-after-waiting.md) still gets no pass.

**Test.** `BrowserViewerIT.aPassThatComesBeforeAWelcomeIsKeptForAReload`, and `StandbysTest.aViewerWhoWaitsForTheShowGetsItsPassMeanwhile`.
