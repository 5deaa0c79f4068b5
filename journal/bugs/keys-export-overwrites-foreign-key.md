# `keys export` overwrites a key that is not the cluster's

**Found by** reading the code of [an earlier fix](keys-export-deletes-other-files.md).

**How it showed.** In a test, an export into a folder with another cluster's `nodes/origin1.pem` went through without a word.

**Cause.** The export checked whose a key was before it deleted it, but not before it replaced it.

**Fix.** It makes the same check for both, before anything changes. Ticket keys that have all been retired since still count as the cluster's if they lie beside its authority's certificate.

**Cost.** A damaged key must be moved away first. So must a viewer certificate or bucket key that 0.4.0 exported and that has changed since, because that version kept no note of its copies.

**Tests.** `KeysTest.anExportOverwritesNoForeignKey` and `anExportReplacesItsOwnOutdatedCopies`.
