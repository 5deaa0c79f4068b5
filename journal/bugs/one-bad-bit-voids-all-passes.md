# One bad bit on one site's disk made every pass void

**Found by** an independent model tester of the core.

**How it showed.** A bit of the passes' secret flipped in a stopped site's `access.json`. Once that site ran again, every site refused the passes that it had given out, and viewers who had to move stopped.

**Cause.** The file had no checksum, and a merge keeps the larger of two values. So a value that the damage had raised spread to every node, for good. A serial or a show's date could spread in the same way.

**Fix.** The file carries a checksum of the rules. A node whose file fails it starts as with an empty disk, and takes the rules from the others.

**Limit.** A file that an earlier version wrote has no checksum, and is taken as it is.

**Tests.** `AccessTest.aRuleThatOneDiskHasChangedSpreadsToNobody` and `SavedAccessTest`.
