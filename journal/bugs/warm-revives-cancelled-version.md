# A waiting `warm` fetches a version that was cancelled by its id

**Open.** No fix was tried.

**Found by** an independent model tester of [the fix for a title's versions](warm-orders-one-version-at-a-time.md).

**How it shows.** `warm TITLE` waits for the newest version, and `warm EARLIER_ID --cancel` exits with 0. The first command then has the sites fetch the earlier version after all. A cancel by title ends both.

**Cause.** The command asks each site directly, which starts an order whether or not the log holds it. It has no way to read the log's orders.

**Test.** `WarmIT#aCancelByIdEndsOneOfThem`, expected to fail.
