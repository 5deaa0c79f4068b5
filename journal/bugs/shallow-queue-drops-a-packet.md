# A queue of 10 ms dropped a packet

**Found by** `PathsTest.aShallowQueueDropsNothing`, whose second seed failed after a change to the trace stores. With only their classes swapped it passed again, so their new notes had probably just changed the draws of chance. The fault is [an old one](../quiet-tick.md).

**Cause,** by that earlier record. A connection whose window is still growing sends faster than TCP last reported. `WirePlan` allowed for that only if a burst exceeded the window. This drop was not traced.

**Fix.** It allows for it from half a window on. These are means over seeds 1 to 12 of the test's scenario.

| More room | For bursts over | Peak share of the link | Drops in all | `mean_db` |
|---|---|---|---|---|
| A quarter | A window | 1.040 | 1 | 37.61 |
| A half | A window | 1.035 | 7 | 37.59 |
| As much again | A window | 1.036 | 0 | 37.56 |
| **A quarter** | **Half a window** | 1.028 | 0 | 37.51 |

Drops are too rare for twelve seeds to show that they are gone. The last row was chosen for its lower peak.

**Cost.** 0.1 dB in this run of 14 s, with distant viewers. It was not measured on real processes.

**Test.** That one, and `WirePlanTest.burstsOfOverHalfAWindowTakeMoreOfTheWire`.
