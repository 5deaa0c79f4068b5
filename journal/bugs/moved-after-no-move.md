# A record ended with `moved` after 0 moves

**Found by** an independent model tester of the pages.

**How it showed.** `end` and `moves` contradicted each other.

**Cause.** `moves` was that of the last report, and the move came after it. This was found by reading, and the page's steps were not repeated.

**Fix.** A line that ends with a move counts it.

**Cost.** None.

**Test.** `ViewingsTest.aViewingThatEndsWithAMoveCountsIt`.
