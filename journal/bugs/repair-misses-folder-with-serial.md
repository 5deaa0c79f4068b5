# A repair missed a folder that had come from a bucket

**Found by** an independent model tester of films and their sale.

**How it showed.** A show lay under `<id>.<serial>`, and lost a segment. Publishing again wrote a sound copy under `<id>`, and the origins went on serving the damaged one.

**Cause.** The publisher knew only folders that are named by an id alone.

**Fix.** It mends such a folder in place. If a show has several, as such a repair has left, it mends them all. The command also says when the origins serve another copy than the one it has checked.

**Not chosen.** Moving the catalogue's entry to the newer folder, which would change what stored log entries do.

**Test.** `RepairTest.everyFolderOfAShowFromABucketIsMendedInPlace`.
