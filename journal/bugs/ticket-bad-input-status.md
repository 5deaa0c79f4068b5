# `ticket` exited with 3 for input that could never work

**Found by** an independent model tester who followed the manual.

**How it showed.** An `--opens` of last year, or a title that was not the showing's, got the status that scripts retry.

**Cause.** Each command had to turn a node's 400 into bad input by itself.

**Fix.** `Lumen` does it for all.

**Test.** `TypedInputTest.anOriginsRefusalIsBadInputAndASiteRoutesByTitleWithoutIt`.
