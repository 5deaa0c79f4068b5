# Unpublishing an AV1 twin stopped the viewers of a showing

**Found by** an independent model tester of films and warming.

**How it showed.** A showing's lobby was open, with a Java player in AV1. `unpublish` of the AV1 id exited with 0 and named no showing. The player stopped for good.

**Cause.** The check compared only the showing's own id, which is that of the H.264 show.

**Fix.** From the opening of its lobby to its end, a public showing also holds up the unpublishing of its twin.

**Not chosen.** Refusing from the day it is scheduled. A faulty AV1 show could then go only by a cancel, which ends every ticket, though viewers who have not begun simply get H.264.

**Test.** `WholeFilmTest.theTwinOfAShowingCanGoAloneUntilItsLobbyOpens`.
