# A delete overlooked a removed site while no origin or site ran

**Found by** an independent model tester of the operator's tools.

**How it showed.** `traces delete --viewer` exited with 0, though a removed site's disk kept the viewer's records.

**Cause.** It asked only origins and sites which sites had run, and took no answer for an empty list.

**Fix.** The registrars give that list with the map, and no answer is status 3.

**Test.** `CommittedMapTest.theRegistrarsAloneNameARemovedSite`.
