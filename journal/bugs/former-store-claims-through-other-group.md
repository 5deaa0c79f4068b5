# A moved store's former process takes its id back through another group

**Found by** an independent model tester of the core.

**How it showed.** The former process came back from a partition, and reached another group before its own peers. The moved store then fell silent.

**Cause.** It copied the new disk's claim from that group, and answered with a higher one in the same tick.

**Fix.** As for [a rebuilt group](rebuilt-group-loses-its-ids.md): a store takes claims on its own group's ids only from its own group.

**Test.** `GroupChangesTest.aFormerProcessThatReachesOnlyAnotherGroupDoesNotTakeItsIdBack`.
