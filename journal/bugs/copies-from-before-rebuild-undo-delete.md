# Older copies of the stores undo a delete that was made while they ran on empty folders

**Found by** an independent model tester of [an earlier fix](restored-stores-undo-delete.md).

**How it showed.** All three stores lost their disks and came up empty, and a viewer was deleted. Copies of the earlier folders were then put back. The viewer's chunks were exported and new ones saved, although a running site knew of the delete.

**Cause.** The site's only receipt has the lineage of the empty stores, and the copies accept only their own. By reading, the same holds for a delete under 0.6.0, which issued no receipts, if the copies go back before a site has heard upgraded stores.

**Fix.** [The control log holds the delete](../erasures-in-the-log.md), and both lineages name the log's cluster. Receipts are gone, and a site hands stores nothing.

**Failed attempt.** With receipts that every lineage accepts, the test below passed. But to the stores, this site then looked like one whose folder came from another cluster, where the name is somebody else's.

**Test.** `RestoredFoldersTest.aViewerStaysDeletedThoughTheStoresRanOnEmptyFoldersThen`.
