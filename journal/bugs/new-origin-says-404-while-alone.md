# An origin with a new disk answers 404 for a title that is on sale

This is open. It was found by an independent model tester of the fixes for tickets and caches.

**How it shows.** An origin starts empty while every other node is paused. It answers a sale by title with 404, where the manual promises 503.

**Cause.** It [goes by the access rules](origin-without-title-says-404.md), and does not ask whether it has caught up with them.

**A way that we considered, and did not build.** It could answer 503 until it has caught up. The lone origin of a new cluster looks the same, and would then answer a misspelt title with 503 too.

**Test.** `OriginRestartTest.norIsItByAnOriginThatHasLostItsRulesToo` is marked as a known bug.
