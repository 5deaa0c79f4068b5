# A switch of cameras at a site that was short of CPU lost the viewer's place (fixed)

**Found by** an independent model tester of the changes to [places](../one-ledger-of-places.md). The site refused her the new camera and then the old one, and she stalled while the others played on.

**Cause.** A site that is short of CPU took nobody, not even a viewer whose place it was keeping.

**Fix.** A kept place is given back all the same. Its viewer was part of the load a moment ago, and the handshake has been paid for by then.

**Cost.** Such a site no longer sheds a viewer who reloads.

**Test.** `ShortOfCpuTest.aViewerWhoSwitchesCameraKeepsItsPlaceWhileNewcomersAreRefused`.
