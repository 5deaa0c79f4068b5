# Putting the stores' folders back undoes the delete of a whole show

**Found by** an independent model tester of the operator's procedures, with [the same fault for a viewer](restored-stores-undo-delete.md).

**How it showed.** Copy all three stores' folders, delete a show's traces, and put the copies back. The show's chunks are exported again.

**Cause.** No store remembers the delete. Sites do, but cannot repeat it: restored stores save new chunks in the old generation, so the delete would erase those too.

**Open.** A restore of a later backup [names such a show](trace-restore-passes-deleted-show-in-restored-stores.md). Without one, the operator must repeat the delete unprompted.

**Attempt.** Told by a site, a store noted a question, which `status` and exports reported, if it held the show at its start on a disk last used before the delete. That only warned, and stores that restarted before a site had spoken no longer saw that their disk was older. It is not in the product.

**Rejected.** Stores that waited for every site at each start could erase safely, but one dead site would stop all saving.

**Test.** `RestoredFoldersTest.aShowStaysDeletedIfASiteKnowsOfIt` is expected to fail.
