# The steps after a leak of the authority's key dropped the delete log

**Found by** an independent model tester of the operator's procedures.

**How it showed.** The manual said to make a new keys folder. That left behind the log of deleted traces and the bucket's key.

**Cause.** The folder holds more than keys that can be made again.

**Fix.** The manual lists what to copy over.

**Test.** None: only the manual changed.
