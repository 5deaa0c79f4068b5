# An origin with a new disk answered 404 for a title that was on sale

**Found by** an independent model tester of the fixes for tickets and caches.

**How it showed.** An origin started empty while every other node was paused. It answered a sale by title with 404, where the manual promises 503.

**Cause.** It [went by the access rules](origin-without-title-says-404.md), and did not ask whether it had caught up with them.

**Fix.** In place of 404 it answers 503 until it has caught up, and once it has not heard most registrars of the first group for 10 s. A sale by id had the same mistake, even at an origin that knew of the show: that is 503 now too.

**Not chosen.** `SharedAccess.mayBeBehind` allows 2.5 s, so one slow answer would change the status of a misspelt title.

**Cost.** Without most registrars, `ticket` exits with 3 for a misspelt title, and not with 2. A lone origin cannot tell a new cluster from one that it is cut off from.

**Test.** `OriginRestartTest.norIsItByAnOriginThatHasLostItsRulesToo` and `aTitleThatItWhollyLacksIsNotCalledUnknown`.
