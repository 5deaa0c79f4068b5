# No revocation is ever dropped

**Found by** an independent model tester of the fixes to sites.

**How it showed.** A viewer was revoked in a cluster that had sold nothing, and the origin's monotonic clock was moved on by an hour at a time. Release 0.6.0 dropped the revocation after 207 counted hours. This one still held it after 300. So revocations pile up to the limit of 1,500,000, and `revoke` is then refused for good.

**Cause.** `AccessChange.noting` stores a number as a sale's `lastExpiryS`, and `AccessState.apply` passes each of those to `TicketHorizon.covering`. `SaleEpochs.noteFirstNaming` notes a serial, which is above 2^50, at every origin's first start. The horizon then waits for a wall clock that is 35 million years ahead. By reading, `LostSales` does the same with the indexes of a rebuilt log. Nodes of 0.6.0 apply these notes too, so the number itself must be small.

**Fix.** A note is stored as an expiry long before 1970. Release 0.6.0 keeps the highest of those too, and the horizon ignores them.

**Test.** `LostSalesTest.afterAColdStartARevocationOutlastsTheLongestAdvance` now notes a serial first.
