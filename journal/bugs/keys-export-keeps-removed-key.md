# `keys export` handed out a key that had been withdrawn

**Found by** an independent model tester of the operator's procedures.

**How it showed.** The operator removed a viewer certificate and the bucket's key from the keys folder. An export to an earlier export's folder still held them.

**Cause.** Every name that the nodes may read was spared, whether or not the keys folder still had the file.

**Fix.** Such a file is deleted if an export wrote it. For the keys that the operator supplies, only a note in the folder, `.exported`, can show that. Without the note the export is refused, since the file may be the only copy.

**Test.** `KeysTest.anExportTakesBackAKeyThatWasWithdrawn`.
