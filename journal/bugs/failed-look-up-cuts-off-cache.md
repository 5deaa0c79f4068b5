# A failed look-up cut a site off from a healthy cache

**Found by.** An independent model tester of the nodes.

**How it showed.** Look-ups of the cache's name began to fail while the origins were down, and nothing played.

**Cause.** Stores [did not use `Names`](cache-second-address-unused.md), which keeps the last good answer.

**Fix.** They use it.

**Test.** `StoreSourceTest.aNamesSecondAddressIsUsedAndKeptWhileLookUpsFail`.
