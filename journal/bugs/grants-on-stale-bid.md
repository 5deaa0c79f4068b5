# A site granted on a bid that was many seconds old

**Found by** an independent model tester of failover.

**How it showed.** A client bid once for ten seconds, and then sent only `want`. It went on getting grants, although none may be made on a bid over 1 s old.

**Cause.** A bid's age was taken from the last report of the playhead, which a `want` renews too.

**Fix.** It is taken from the bid's own arrival.

**Test.** `StandbysTest.wantsDoNotKeepABidAlive`, in which the oldest bid with a grant was 4.3 s old before the fix.
