# A power cut empties an export that had finished

**Found by** an independent model tester of the nodes.

**How it showed.** The power went 7 s after an export. Its files were empty, and `INCOMPLETE.txt` was gone.

**Cause.** The export synced nothing.

**Fix.** It syncs `INCOMPLETE.txt` first, and every file and folder before it removes that.

**Cost.** One sync for each viewing, 64 at a time.

**Test.** `ExportTest.everyFileIsSyncedBeforeTheExportCallsItselfWhole`.
