# One 503 from a cache sent a site to an address that was silent

**Found by** an independent model tester of the fixes for tickets and caches.

**How it showed.** A cache's name had two addresses. The first answered one request in ten with 503, and the second took connections and said nothing. The site kept leaving the first for the second, and the picture was sharp only half of the time.

**Cause.** [An earlier fix](cache-address-that-hangs-up-sticks.md) moved a name on at every status of 500 or more.

**Fix.** An address that has served a file is left after eight errors in a row. One that has served none, refuses connections or is silent is left at once.

**Test.** `StoreSourceTest.anAddressThatServesIsLeftOnlyAfterEightErrorsInARow`.
