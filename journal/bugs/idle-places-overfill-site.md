# Waiting viewers took the room of viewers who were silent for a moment

**Found by** an independent model tester of [places that go by name](places-known-only-by-number.md), which had caused it.

**How it showed.** A full site of three machines lost one, so some viewers waited with their places. Then some who played dropped out for 2.5 s. In two runs on idle cores the site held 32 viewers from then on, where 28 fit.

**Cause.** A viewer who took up its place counted every idle place at a sibling as room. That suits those who leave a machine together, but a silent viewer may simply play on.

**Fix.** A machine tells places without a connection from idle ones. Only a viewer who leaves an idle connection itself may count both.

**What is left.** The script passed in two runs. Its first look after the dropout still saw 30, and all later ones 28. Those two were not traced; a viewer who moves is at two machines for a moment.

**Cost.** None measured.

**Ended** in 0.7.0 by [fixed shares](../fixed-shares.md). A machine counts only its own room, so no place at a sibling is ever taken for free.

**Test.** `SiblingsViewersTest.aFullMachineTakesAllOfItsFullSiblingsViewers` and `theRoomForASiblingsViewerIsNobodyElses`.
