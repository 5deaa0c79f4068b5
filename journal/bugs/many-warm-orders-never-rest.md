# Past 200 orders a site warms without end

**Found by** an independent model reviewer, by reading, and then shown on real processes.

**How it showed.** With 220 standing orders, a site with room for all warmed some shows again and again, and others never. The list exited with 0.

**Cause.** A site remembered its last 200 warmings, so each one that ended made it forget another.

**Fix.** Since [warming follows the log](../warming-from-the-log.md), a site remembers none, and computes which shows are whole.

**Test.** `WarmIT#aSiteWarmsHundredsOfOrdersOnceAndThenRests` and `WarmPlanTest#allOrdersUpToTheLimitAreKeptAndOneMoreIsRefused`.
