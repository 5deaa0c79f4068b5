# Stores that are rebuilt beside another group say that their ids were taken

**Found by** an independent model tester of the operator's tools.

**How it showed.** All three stores of one of two groups started with empty folders. They fell silent, "another process has taken over its id", and a restore failed.

**Cause.** The [claims of disks](moved-store-votes-twice.md) travel as deletes do, so the other group handed back those of the lost disks, which outranked the new ones.

**Fix.** A store takes claims on its own group's ids only from its own group.

**Cost.** The two groups' lists then differ for good, so each new delete makes them compare the whole list.

**Test.** `GroupChangesTest.aGroupThatIsRebuiltBesideAnotherKeepsItsIds`.
