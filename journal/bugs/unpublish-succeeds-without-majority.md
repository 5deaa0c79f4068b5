# A stopped site played a show after an `unpublish` that had succeeded

**Found by** an independent model tester of the fixes for tickets and caches.

**How it showed.** A site and two registrars were stopped during an `unpublish` that exited with 0. They started while the other nodes were away, and the site played the show.

**Cause.** Only `revoke` [asked for most registrars](revocation-without-majority-is-lost.md).

**Fix.** `unpublish` does too, while a site that has run is stopped. The first attempt asked for them beside running sites too, which failed `WarmIT`: it takes a show down in a cluster whose registrars do not run.

**Cost.** It exits with 3 more often. It still succeeded without them while every site was up, which was [a further bug](unpublish-lost-with-site-disk.md).

**Test.** `FullAnswersTest.soDoesAnUnpublishingOnceASiteHasRun`.
