# A site that lacks the new ticket key is ready

**Found by** an independent model tester of the operator's tasks.

**How it showed.** After `keys rotate-tickets`, one machine did not get the keys. Its site refused every new ticket, and `status` exited with 0.

**Cause.** The refusal was told only to the viewer.

**Fix.** A site is not ready while the access rules show unexpired tickets under a key that is newer than all of its own.

**Rejected.** Going by refused tickets would let anybody take a site out of service with a made-up key id.

**Cost.** After a new keys folder two keys share a number, so "newer" is in doubt, and the site then only warns.

**Test.** `SiteMonitoringTest.aSiteThatLacksTheKeyWithWhichOriginsSignIsNotReady`.
