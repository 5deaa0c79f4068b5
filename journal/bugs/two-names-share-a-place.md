# Two viewers whose names hashed alike counted as one

**Found by** a reading of the code.

**How it showed.** In unit tests, "BB" took the place that a sibling kept for "Aa". And "Aa" lost its turn in the waiting line because "BB" played at another site.

**Cause.** Lists of places and the sites' reports named a viewer by `String.hashCode`, which short names often share.

**Fix.** Both carry a `ViewerKey`, which adds 32 bits of the name's SHA-256. A site sends the old form of report until the other has shown that it reads the new one, so reports to and from 0.6.0 still confuse such names.

**Cost.** A place takes 12 bytes instead of 8, and a name in a report 8 instead of 4. The added hashing and sorting were not timed.

**Tests.** `SiblingsViewersTest.aNameThatHashesAlikeTakesNobodysPlace` and `WaitingViewersTest.aViewerLosesItsTurnOnlyIfItPlaysElsewhereItself`. `NeighborWatchTest` covers the choice of form.
