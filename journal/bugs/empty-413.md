# A body over 1 MiB got an empty 413

**Found by** an independent model tester of the shop.

**How it showed.** The answer did not name the limit.

**Cause.** Netty's aggregator wrote it.

**Fix.** `BodyGate` writes it, also to a caller that asks first with `Expect`.

**Cost.** None.

**Test.** `RefusalsTest.aBodyThatIsTooLargeIsToldTheLimit`.
