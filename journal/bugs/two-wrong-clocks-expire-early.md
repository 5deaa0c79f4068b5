# Two clocks that are wrong together expire traces early (open)

**Found by** the model that mended [clocks that slip at different times](two-clock-slips-expire-early.md), by reading. It is shown on the stores' logic, and not on real processes.

**How it shows.** With `keep_traces_days` set, two stores whose wall clocks run far ahead for over a minute at the same time, as behind one wrong time server, delete chunks that are not due.

**Cause.** Expiry needs two stores' clocks to agree, and nothing else.

**Not tried yet.** A store could let its cutoff advance only a little faster than its monotonic clock. Chunks would then expire late after a long stop.

**Test.** `ExpiryTest.twoClocksThatAreWrongTogetherDeleteNothing`, which is expected to fail.
