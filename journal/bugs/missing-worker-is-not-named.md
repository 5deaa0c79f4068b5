# The page does not say that a worker has not loaded

**Found by** an independent model tester of the viewer's page.

**How it showed.** Without the sound's worker the show was silent, with the speaker shown as on. Without the picture's, the page blamed the device's graphics.

**Cause.** The first failure went only to the console, and the second borrowed another's message.

**Fix.** Each has its own words. The sound's go away when a later try works.

**Cost.** None is known.

**Test.** `BrowserMessagesIT.aWorkerThatCannotLoadIsNamedAsTheCause`.
