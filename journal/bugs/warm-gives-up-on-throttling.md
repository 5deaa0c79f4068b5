# Warming gave up when the bucket throttled

**Found by.** An independent model tester of the shows.

**How it showed.** Three seconds of status 503 for the catalog failed the command.

**Cause.** Only segments were tried again, and only for 5 s.

**Fix.** The command asks again for 30 s until the site has the catalog, and the site tries a segment for 25 s.

**Test.** `WarmIT.aCatalogThatCannotBeHadForAWhileIsWaitedFor`.
