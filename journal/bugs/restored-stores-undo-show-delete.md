# Putting the stores' folders back undoes the delete of a whole show

**Found by** an independent model tester of the operator's procedures, with [the same fault for a viewer](restored-stores-undo-delete.md).

**How it showed.** Copy all three stores' folders, delete a show's traces, and put the copies back. The show's chunks are exported again.

**Cause.** No store remembers the delete. Sites do, but cannot repeat it: restored stores save new chunks in the old generation, so the delete would erase those too.

**Fix.** [The control log holds the delete](../erasures-in-the-log.md). A store without its witness serves and saves nothing until it has carried out the log's deletes, so it never saves in the old generation.

**Failed attempt.** Told by a site, a store noted a question, which `status` and exports reported. That only warned, and stores that restarted before a site had spoken no longer saw that their disk was older.

**Rejected.** Stores that waited for every site at each start could erase safely, but one dead site would stop all saving.

**Tests.** `RestoredFoldersTest.aShowStaysDeleted`, `ShowDeleteTest.storesThatAllGoBackEraseAgainBeforeTheyServeAndLoseNothingSavedSince`.
