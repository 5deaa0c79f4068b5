# A site never left a cache's address that took connections and closed them

**Found by** an independent model tester of caches in front of the origins.

**How it showed.** A name had two addresses. The first closed each connection, or answered 502, and the site never tried the second.

**Cause.** Only a refused connection or a timeout moved a name on.

**Fix.** Any failed request does, and so does a status of 500 or more for a file. An address that has served well [gets more tries](one-503-sends-site-to-silent-address.md).

**Test.** `StoreSourceTest.anAddressWhoseBackendIsDeadGivesWayToTheNext`.
