# A cancelled showing reads as a cancelled ticket

**Found by** an independent model tester of the viewer's page.

**How it showed.** The whole audience was told what a revoked viewer is told.

**Cause.** One pattern took both causes, and the test expected that.

**Fix.** A cancelled showing has its own message.

**Cost.** None is known.

**Test.** `BrowserFrontDoorIT.earlyViewersWaitInTheLobbyWithFullBuffersUntilTheShowingIsCancelled`.
