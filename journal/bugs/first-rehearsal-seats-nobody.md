# An edge's first rehearsal could seat nobody on two cores

**Found by** `RehearsalTest`, in two whole runs of the tests in a row. It had passed in the five before, up to d30a7154.

**How it showed.** No stand-in was seated 1.5 s into a cold JVM's first rehearsal, so the edge became ready with a cold auction.

**Wrong guesses.** The first failure was blamed on other work on the same cores, and the second on a change since d30a7154. The test was then made to judge a second rehearsal, which a second reader found weaker.

**Cause.** The stand-in registrars were silent for their first 1.2 s, as real ones are. That left 0.3 s to seat and sell before the passers-by took the CPU. Their leases lasted only 0.2 s, which one cold tick can outlast.

**Fix.** They serve at once, with the usual lease. The passers-by wait until the site has sold something, for up to 1.5 s.

**Failed attempt.** With the silence alone removed, 3 of 4 cold rehearsals on shared cores still failed.

**That wait was a raised limit,** and went in 0.7.0. The site now waits out no lease at its start, and three stand-ins play alone for 0.9 s before the other 97 come, so a sale's code is loaded before the joins take the CPU. Each cell is how many of four cold rehearsals on two cores had sold by 1.5 s, with nobody refused.

| Without the wait, and with | Idle cores | Beside two busy loops |
|---|---|---|
| Nothing else | 4 | 1 |
| No lease to wait out | 3 | 0 |
| That, and no regard for late work | 3 | 2 |
| **No lease to wait out, and three who play alone first** | 4 | 4 |

So the guesses that the lease or the CPU governor held the sale up were wrong.

**Test.** `RehearsalTest`, which judges the first rehearsal again. It looks once, at 1.5 s. In cold JVMs on two cores, taken in turn, its conditions held in 4 of 8 rehearsals before the wait and 8 of 8 with it. On two cores that other work saturated, they held in 3 of 6 and 5 of 6; in that last failure the site refused stand-ins for lack of CPU.
