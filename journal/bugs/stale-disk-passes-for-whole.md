# A stale disk passes for whole after the log has gone back unnoticed (open)

**Found by** an independent model reader of [the changed tests](../replaced-tests.md), who played a story in its form of 0.7.0. It is new with [named erasures](../named-erasures.md), and has been seen only in virtual time.

**How it shows.** A show's traces are deleted. The cluster is put back to before that with its machines' memory, so no rebuild follows, and a chunk is saved. A store then starts on a disk that had carried out the delete. It is ready, but never takes that chunk. Once the other two disks are replaced in turn, the chunk is gone.

**Cause, by reading.** Only a rebuild opens new generations. Without one, the chunk is saved in a generation that the stale disk has erased. Release 0.7.0 shut such a disk out.

**Not tried yet.** A store whose disk has erased a generation that the log still holds open should not be ready. The manual already forbids resuming registrars from their memory.

**Test.** `RebuiltClusterTest.norDoesItPassForWholeWhenTheOtherDisksAreReplacedInTurn`, which is expected to fail.
