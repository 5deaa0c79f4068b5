# A killed publish on an origin's machine was neither named nor removed

**Found by.** An independent model tester of the shows.

**How it showed.** From the operator's machine, `shows` said nothing of it, and `unpublish` exited with 0 and left it.

**Cause.** Each command looked for drafts only on its own machine.

**Fix.** Origins list and delete the drafts on theirs, through two new routes. A draft that cannot be deleted makes `unpublish` exit with 3.

**Test.** `OwnFoldersIT.aPublishThatWasKilledOnAnOriginsMachineIsNamedAndRemovedFromTheOffice`.
