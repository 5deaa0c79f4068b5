# A new show waits for the mirror of the whole old catalogue (open)

**Found by** an independent model reader of the code, and then shown on real processes. An empty site was mirroring six shows of five minutes through a narrow origin. A show of five seconds that was published meanwhile was not copied until all of those were.

**Cause.** `BaseMirror.tick` plans a pass only when the last has ended.

**The planned fix** is one queue that is sorted again at each change of the catalogue, with every show's first seconds in front. It has not been tried.

**Test.** `BaseMirrorTest.norDoesItWaitUntilAnotherHasComeThroughASlowOrigin`, which is expected to fail.
