# A publish that was killed in its last step could not be named or removed

**Found by.** An independent model tester of the operator's tools.

**How it showed.** `shows` called it "a show", and `unpublish` exited with 2.

**Cause.** The draft's title file went before the rename.

**Fix.** The title is then read from the draft's manifest, and both go last when a draft is deleted. For a draft with neither, `shows` says that the next publish removes it.

**Test.** `RepairTest.aDraftThatLackedOnlyItsRenameHasATitle`.
