# A deleted viewer is still listed

**Found by** an independent model tester of tickets and viewing records.

**How it showed.** A delete succeeded, and the trace stores stopped before the site next asked them. `lumen viewings` listed the viewer and exited with 0.

**Cause.** A site answered if it had heard the stores at any moment since its start.

**Fix.** It answers only if two stores of each group have answered during this very query. Otherwise it says which did not, and the command exits with 3.

**Cost.** No viewing records can be read while two stores of a group are down.

**Test.** `DeleteWatchTest.havingHeardTheStoresOnceIsNotEnoughForALaterQuery`.
