# `warm` lists a whole part as short

**Open,** with no test yet. No fix was tried.

**Found by** an independent model tester of the last fixes, on real processes, in two of two runs.

**How it shows.** A warmed site gains a machine. The first then loses its cache and refills its part, and is listed at 75%.

**Cause.** Since [the fix for short files](warm-leaves-torn-show.md), `Warmer.noteWarm` keeps the larger size after a refill, also if the machine's part has shrunk.
