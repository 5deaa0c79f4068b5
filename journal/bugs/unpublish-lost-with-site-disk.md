# An `unpublish` that had succeeded could be lost with a site's disk

**Found by** the model that fixed [an earlier bug](unpublish-succeeds-without-majority.md), of which this remained.

**How it showed.** With two registrars stopped and every site up, `unpublish` exited with 0. A site that then lost its disk could catch up from those two, and know nothing of it.

**Cause.** The command asked for an origin and most registrars only while a site was stopped, and took a running site's disk for enough.

**Fix.** It asks for them once any site runs or has run. The show is down all the same, and the command says to repeat it.

**Not chosen.** A site with an empty disk could wait for every origin, but then it would admit nobody while one is down.

**Cost and limit.** It exits with 3 without most registrars, or with every origin down, as `revoke` does. Before any site has run it still succeeds without them, so that a mistake can be taken back while a cluster is set up.

**Test.** `FullAnswersTest.soDoesOneThatEverySiteHasSavedSinceADiskMayBeLost`. Two tests of `WarmIT` now start two registrars before they unpublish.
