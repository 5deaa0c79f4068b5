# An origin that lacked a title said that there was none

**Found by** an independent model tester of the cluster's core.

**How it showed.** An origin had no version of a title that another origin sold. It answered 404, so a storefront did not try the other.

**Cause.** It looked for a newer version only if it had one of its own.

**Fix.** It answers 503 whenever the nodes know of a version that has not been unpublished.

**Test.** `OriginRestartTest.aTitleThatItWhollyLacksIsNotCalledUnknown`.
