# The steering run could crash its host before that had guests

**Found by** runs of the suite on two cores.

**How it showed.** In `RunIT.aFullSiteSteersViewersToItsNeighborAndTakesThemBackWhenThatDies`, nobody was steered, or two guests left their host before it could grant.

**Cause.** The host crashed at a fixed 7 s. A host that is short of CPU rightly takes guests late. The failure did not come back in eight runs on two cores. In the one run on a single core that finished, the sender logged that the host was short of CPU, and nobody was steered.

**Fix.** The test holds the crash back until the host has had the same guests, all with seats, for 1.5 s. The run lasts 30 s in place of 11, to leave room for that. Its assertions are the same, except that it calls the runner and so sees no exit status. An earlier fix slowed the clocks, and was undone since that eased every deadline.

That let steering take 25 s for any reason. So a host with no guests at 7 s now fails the test after one more round, unless it says that it is short of CPU or of sources.

The crash then met no move, which the old one could. So a twin now crashes the host at the moment when a guest has come and has no seat yet, and the simulator tries each 50 ms of a move.

**Test.** The same, with `OnceGuestsAreSeated`; `RunIT.alsoWhenItDiesAmidTheirMoves`; and `CrashCountsTest.theyLoseNothingWheneverInTheirMovesItDies`.
