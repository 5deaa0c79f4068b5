# `warm` lists a whole part as short

**Found by** an independent model tester of the last fixes, on real processes, in two of two runs.

**How it shows.** A warmed site gains a machine. The first then loses its cache and refills its part, and is listed at 75%.

**Cause.** Since [the fix for short files](warm-leaves-torn-show.md), `Warmer.noteWarm` keeps the larger size after a refill, also if the machine's part has shrunk.

**Fix.** Since [warming follows the log](../warming-from-the-log.md), no size is remembered. The list divides the whole segments that a machine owns by all that it owns.

**Test.** `WarmIT#aMachineIsListedByThePartThatItOwnsNow`.
