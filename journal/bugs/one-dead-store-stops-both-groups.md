# After a power cut, one dead store stops saving in both groups

**Found by** an independent model tester of the trace stores.

**How it showed.** All six machines rebooted, and one stayed down. The group that was whole saved nothing either.

**Cause.** It [waited for the other group's deletes](forgotten-group-confirms-deleted-viewer.md), and that group's two stores answered nobody until they had caught up.

**Fix.** They give their list at once to a group that has joined before. A removed group that returns while one of those two has an old disk and the third is dead can therefore miss a delete until that one is back.

**Test.** `GroupChangesTest.afterAPowerCutOneDeadStoreStopsOnlyItsOwnGroup`.
