# A cluster's first map did not reach a stopped site

**Found by** an independent model tester of the operator's tools.

**How it showed.** The map gave the site another address. It started on its file's, could not bind that, and so never heard of the map.

**Cause.** A node that its file listed asked at its start only if it knew of a map already.

**Fix.** Every origin and site asks as it starts.

**Cost.** While two registrars are silent, a start takes 2 s more for each process that asks, which is the node and its launcher.

**Test.** `MapApplyTest.aNodeThatWasDownAsksForTheFirstMap`.
