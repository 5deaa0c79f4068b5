# A waiting `warm` fetches a version that was cancelled by its id

**Found by** an independent model tester of [the fix for a title's versions](warm-orders-one-version-at-a-time.md).

**How it shows.** `warm TITLE` waits for the newest version, and `warm EARLIER_ID --cancel` exits with 0. The first command then has the sites fetch the earlier version after all. A cancel by title ends both.

**Cause.** The command asks each site directly, which starts an order whether or not the log holds it. It has no way to read the log's orders.

**Fix.** Since [warming follows the log](../warming-from-the-log.md), the command commits one order for all versions, and then only reads.

**Test.** `WarmIT#aCancelByIdEndsOneOfThem`.
