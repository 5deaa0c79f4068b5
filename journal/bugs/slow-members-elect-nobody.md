# Members whose syncs are slow elect nobody

**Found by** the manual, which listed it as a limit.

**How it showed.** If a round trip and a sync took over 0.9 s, no election ever ended, and nothing was sold.

**Cause.** The timeouts were fixed. A candidate had begun the next term by the time that its vote came.

**Fix.** `RaftPatience` measures a member's own syncs, and how long the first vote or the first copy of an entry takes. It stretches the timeouts by the lower of the last two measures, so one hiccup or an outage changes nothing. Backing off after each failed election was rejected, since a partition would then slow the failover after it.

Two first tries failed in the simulator, with syncs of 1.5 s. With one factor for all timeouts, two members stood again and again less than a sync apart. And the library has a voter stand itself within a heartbeat, before a slow winner has synced its first entry, so a voter now holds that back.

The simulated network had also let a letter leave before the sync ahead of it had ended, which made slow votes look prompt. It now waits.

**Cost.** None while a sync and a round trip take under 150 ms. Above 300 ms, a dead leader is noticed after 3.3 times that, and not after 1 s. Reads and commits keep their own limits of 3 and 5 s, so syncs of well over 2 s still stop sales. The question with which a member joins still has 0.7 s for its round trip.

**Test.** `SlowMembersTest`.
