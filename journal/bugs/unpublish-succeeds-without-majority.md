# A stopped site played a show after an `unpublish` that had succeeded

**Found by** an independent model tester of the fixes for tickets and caches.

**How it showed.** A site and two registrars were stopped during an `unpublish` that exited with 0. They started while the other nodes were away, and the site played the show.

**Cause.** Only `revoke` [asked for most registrars](revocation-without-majority-is-lost.md).

**Fix.** `unpublish` does too, while a site that has run is stopped. The first attempt asked for them beside running sites too, which failed `WarmIT`: it takes a show down in a cluster whose registrars do not run.

**Cost and limit.** It exits with 3 more often. It still succeeds without them while every site is up, so a site that then loses its disk, and hears only nodes that missed it, can play the show until it hears another node.

**Test.** `FullAnswersTest.soDoesAnUnpublishingOnceASiteHasRun`.
