# Viewers whose registrars are down change site every second

**Found by** a model tester of the operator's tasks, on six sites with two of the second group's registrars stopped. Each viewer of that group moved 122 times in two minutes. Nobody stalled, but each move costs a site a welcome, and often a handshake.

**Cause.** A player leaves a site that has been unable to seat it for 0.8 s, since that site may be cut off. A site that lacks all groups says so, and is then not chosen. One that lacks a single group rightly says that it is well, so the player found another good site each time.

**Fix.** Each such move makes the player four times as patient, up to 205 s, and a seat restores the 0.8 s. So the first move is as quick as before. In a simulation of the same fault, a viewer moved 106 times in 110 s before, and now moves 5 times in the first 40 s, its returns home among them.

**Cost.** A viewer who meets two cut-off sites in a row, which both seemed well, goes 2.4 s longer without sharp tiles.

**Rejected.** Sites could tell each other which groups they reach, and each viewer where its own is reachable. That needs a new report, and a list of neighbors for each group.

**Tests.** `LostRegistrarGroupTest`, and `FailoverTest.aSecondSiteThatCannotGrantIsGivenFourTimesAsLong` with the one after it.
