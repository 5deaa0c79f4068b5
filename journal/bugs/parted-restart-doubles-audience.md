# A machine that starts cut off admits more than the site can survive

**Found by** a tester of the sites, on real processes, in 3 of 3 runs with a cut of 12 s or more.

**How it showed.** Two machines, for which `validate` says at most 10, played to 10 while 12 waited. One crashed, and started again with no way to its sibling or the registrars. It admitted 11 from the line. After the cut the site played to 21, and when the other machine was lost, 10 stalled for good. Grants stayed within the link.

**Cause.** A sibling that was never heard counts as dead, so the room that is kept for its viewers is open. Nothing gives that room back once the sibling is heard.

**Fix.** To count an unheard sibling as full would only move the fault. If the sibling is truly dead while the registrars are down, its viewers come with the same words, and would be refused beside an idle link. The machine cannot tell the two apart, so the excess must be undone afterwards: once it is back in touch, the last admitted move to a neighbor or go back in line, until the site holds what its other machines could carry. Two machines may have started in that state, and would each give back the whole excess. So each gives back its part four times a second, and then looks again.

Only a machine that has admitted viewers before it ever heard a sibling does so. To shed at any excess would also throw out the viewers of a lost region, whom a site takes past that limit on purpose.

The first version looked at each tick whether it had viewers, and so missed those who came in the tick before it heard its sibling.

**Test.** `PartedMachinesTest.whatItTookWhileCutOffLeavesOnceItIsHeard`, which failed before, and `whatItTookBesideADeadSiblingStaysWhenThatReturnsEmpty`.
