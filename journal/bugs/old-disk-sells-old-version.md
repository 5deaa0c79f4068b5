# An origin on an old disk sold an older version

**Found by.** A model that read the code.

**How it showed.** It was not run. An origin that lacked a title's newest version sold the newest that it had.

**Cause.** Only the storage knew the order of versions.

**Fix.** Origins put each version's date in the access rules, as an entry that nodes of earlier releases merge and pass on too. An origin that knows of a newer version than it holds answers 503 for the title.

**Cost.** To go back to an earlier version, unpublish the newer one or publish the earlier one again. To delete the folder no longer does it.

**Test.** `OwnFoldersIT.anOriginThatLacksTheNewestVersionDoesNotSellTheOneBefore`.
