# A cache whose path had an accent was never used

**Found by** an independent model tester of caches in front of the origins.

**How it showed.** The cache said 404 to every request, and all bytes came from the origin.

**Cause.** The HTTP client sent the path's letters as Latin-1.

**Fix.** The path is percent-encoded first.

**Test.** `StoreSourceTest.aPathMayHaveAnyLetter`.
