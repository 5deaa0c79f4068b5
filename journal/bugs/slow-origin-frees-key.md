# An origin with a slow clock freed the key of lost sales (fixed)

**Found by** an independent model tester. After a restore, an origin came up two years slow. The key of a ticket for next month was then retired, with status 0.

**The cause.** Once in each generation an origin notes until when its keys must be kept for sales that may be lost. It dated that by its own wall clock, and not by the registrars' time, by which tickets go.

**The fix.** It takes the cluster's time, and waits until it has that. `NodeAccess.now()` would not do, since it falls back to the machine's clock while the registrars have not answered, which is just the moment after a restore.

**Cost.** Until the origin has heard two registrars' clocks, `keys retire-tickets` keeps every key.

**Test.** `NodeAccessTest`.
