# A flood of listings takes all of an origin's threads

**Found by** an independent model tester of floods.

**How it showed.** 5,000 listings of 1,000 shows took an origin to 4,151 threads, and most had no answer for a minute.

**Cause.** Each listing of a folder reads every show, on the threads that tiles are read on, and any number ran at once.

**Fix.** Four run at a time. Another waits for 3 s, and then hears 503.

**Test.** `ListingFloodTest`.
