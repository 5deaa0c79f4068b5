# A refund amid a sale ended only a part of the order (fixed)

**Found by** an independent model tester, which sold 5,000 tickets under one order and refunded it before the sale had answered. The first tickets were revoked, and the rest played.

**The cause.** Each ticket read the live revocations as it was signed. Those that were signed after the refund named it, and so outlived it.

**The fix.** A sale takes what all its tickets follow in one step, under the lock that a revocation needs, and signs afterwards.

**Cost.** The digests of a sale's keys are made on one thread, and the lock is held for all of its look-ups. Neither was measured.

**Test.** `RefundAmidSaleTest`.
