# One flipped bit in `viewing-ages` stops a site at every start

**Found by** an independent model tester of the core.

**How it showed.** The edge exited with 3, and its log did not name the file. Other bits changed the measured age of the records unnoticed.

**Cause.** Only a missing file and bad JSON were expected, and the file had no checksum.

**Fix.** The file has a checksum. If it cannot be read or does not match, the site warns, and takes the records' age from their dates, as after an upgrade.

**Cost.** None. A file without a checksum is still read.

**Test.** `RetentionTest.aFlippedBitInTheSavedAgesMakesNoRecordOlder`.
