# One old disk erases what rebuilt stores have saved

**Found by** an independent model tester of the operator's tools.

**How it showed.** All three stores were rebuilt from a backup. One then started on its disk from before, and every chunk of a show that had once been deleted went.

**Cause.** Rebuilt stores save in generation 0, and the old disk brought a delete of all generations below a higher one.

**Fix.** The disks of a group share an origin, which the first store by id draws when none has one. An empty disk adopts a peer's before it copies. Stores of different origins exchange nothing, and say so. A disk of an earlier version has none, and counts as foreign if it holds a show's delete and no stream in common with the peer.

**Other ways and wrong guesses.** Streams in common need no new field, but alone they fail twice: new stores have none in common for a moment, and an empty disk would copy from both sides and join them. The first attempt also failed its test: a peer sent entries before its first status, and the old disk took them before it could know the peer. A store now takes nothing from a peer that has not spoken.

**Cost.** A status is 80 bytes longer. A disk from before a rebuild can no longer be merged by starting it; its chunks need a backup from three copies of it.

**Test.** `DiskIdentityTest.aDiskFromBeforeARebuildErasesNothing` and `RandomMovesAndClocksTest`.
