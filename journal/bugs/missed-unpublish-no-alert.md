# No alert for a missed unpublishing or a second revocation

**Found by** an independent model tester of monitoring.

**How it showed.** A site that was cut off missed both, and `LumenRevocationMissed` stayed silent.

**Cause.** The rule compared the number of entries, and both changes replace an entry.

**Fix.** It also compares `lumen_access_serials`, the sums of the entries' serials, which rise with every change.

**Cost.** None.

**Test.** `SiteMonitoringTest.aViewersSecondRevocationAndAnUnpublishingEachRaiseAMetric`.
