# A site went on obeying a replaced credential

**Found by** an independent model tester who followed the manual.

**How it showed.** After `rotate-operator`, `keys export` made no folder for the machine of a site that somebody else had added.

**Cause.** The `keys` commands read only the file.

**Fix.** They take the newest map that any node gives, and say so if they have only the file.

**Cost.** Up to 4 s while the nodes are silent.

**Test.** `CommittedMapTest.withoutTheLogASiteGivesTheMap`.
