# One hung cache disk stopped all warming

**Found by.** An independent model tester of the caches and warming.

**How it showed.** One of two disks hung. The warming stood still for good, and so did the next, though the other disk had room.

**Cause.** Writes that were queued before the disk counted as hung were never given to another. They kept the 16 places that all warmings share. The count at a warming's end also waited for every disk.

**Fix.** While another disk is well, a hung one fails its writes, and the warming repeats them elsewhere. A look at the disks waits 3 s at most. The buffers of a failed write are no longer reused, since the hung write may still read them.

**Other ways.** The first attempt failed the writes of a site's only disk too, so a slow one could never be warmed. `BadDiskTest.warmingWaitsForADiskThatIsFarBehind` caught that.

**Test.** `DiskTierTest.aDiskThatHangsFailsItsWritesAndTheOtherTakesThem` and `aLookAtTheDisksEndsThoughOneHangs`.
