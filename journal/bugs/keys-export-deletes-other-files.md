# `keys export` deleted files that were no keys

**Found by** an independent model tester of the operator's procedures.

**How it showed.** An export into a folder with `viewers/subscribers.csv` deleted that file.

**Cause.** Everything in `nodes/`, `viewers/` and `origin/` that the nodes did not need was taken for an earlier export's.

**Fix.** It deletes only what is provably the cluster's: an identical copy, a certificate that its authority signed, or its ticket keys. Other files stay. An unknown file with a key's name is refused before anything changes.

**Test.** `KeysTest.anExportDeletesOnlyCopiesOfTheClustersKeys`.
