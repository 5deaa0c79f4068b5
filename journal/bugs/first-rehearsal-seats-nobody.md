# An edge's first rehearsal could seat nobody on two cores

**Found by** `RehearsalTest`, in two whole runs of the tests in a row. It had passed in the five before, up to d30a7154.

**How it showed.** No stand-in was seated 1.5 s into a cold JVM's first rehearsal, so the edge became ready with a cold auction.

**Wrong guesses.** The first failure was blamed on other work on the same cores, and the second on a change since d30a7154. The test was then made to judge a second rehearsal, which a second reader found weaker.

**Cause.** The stand-in registrars were silent for their first 1.2 s, as real ones are. That left 0.3 s to seat and sell before the passers-by took the CPU. Their leases lasted only 0.2 s, which one cold tick can outlast.

**Fix.** They serve at once, with the usual lease. The passers-by wait until the site has sold something, for up to 1.5 s.

**Failed attempt.** With the silence alone removed, 3 of 4 cold rehearsals on shared cores still failed.

**Cost.** On slow cores an edge is ready up to 1.5 s later.

**Test.** `RehearsalTest`, which judges the first rehearsal again. Its text is that of 0.6.0, but the rehearsal now allows 3 s for a sale, where it looked once, at 1.5 s. In cold JVMs on two cores, taken in turn, its conditions held in 4 of 8 rehearsals before and 8 of 8 after. On two cores that other work saturated, they held in 3 of 6 and 5 of 6; in that last failure the site refused stand-ins for lack of CPU.
