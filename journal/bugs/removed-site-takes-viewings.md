# Removing a site took its viewing records away, and no command said so

**Found by** an independent model tester of the operator's tools.

**How it showed.** After a site had been taken out of the cluster file, `viewings` lacked its records and exited with 0. A later delete of a viewer did not reach its disk, and exited with 0 too.

**Cause.** A site's records are only on its own disk, and commands knew only the sites in the file.

**Fix.** `SiteDisks`: each site notes in the access rules that it has run. Both commands name such a site if the file lacks it, and exit with 3, until it is put back or the operator says with `viewings --forget-site` that its disk is erased. The first attempt changed only the manual.

**Not chosen.** To hand the records to a neighbor during a drain, which does nothing for a site that has died. To go by the certificates in the keys folder, which also has those of sites that never ran.

**Cost.** The records are still out of reach while the site is out of the file. A silent node can delay both commands by 5 s. A site that never ran this version is not remembered, and a delete cannot tell of one while every origin, site and first registrar is down.

**Test.** `FullAnswersTest.aRemovedSitesRecordsAreMissedUntilTheOperatorHasErasedThem`.
