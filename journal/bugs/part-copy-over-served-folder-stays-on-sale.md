# A show that was copied in part over a served folder stayed on sale

**Found by** a second reader of the tests that changed with [sale by commit](../sale-by-commit.md). Release 0.6.1 refused a folder that had been deleted and copied in again.

**How it showed.** In a cluster from `lumen init`, we deleted a show's folder and put back a copy without one segment. `ticket` still sold it, and neither `shows` nor `status` said a word. The same held for a pack that was cut short in place, as by a `cp` that breaks off.

**Cause.** An origin noted each folder that it had seen whole by its name, and never looked again. Even a read that found a file missing only raised a counter.

**Fix.** The verdict comes from the files alone, and is renewed. A show that lacks only sharp tiles is named and sold, since [a stopped sale is worse](chmod-stops-sale-of-scratched-show.md). One that cannot be played is named and withheld, until it is whole. Three things say when to look, and none of them says what to conclude:

- the time of the folder's last change, which catches a replaced folder at the next listing or start;
- a site's read that misses a file;
- a patrol of 32 segments a second, which catches the rest.

So a `chmod` costs a check and changes no verdict, and the two cases [that look alike](copy-in-place-sold-too-early.md) no longer need opposite answers. A sale still reads no storage.

**Not chosen.**

| Option | Why |
|---|---|
| 0.6.1's inode numbers and times of birth | They miss a copy in place, and they decided the verdict, which bred three bugs |
| Checking everything at each start | 1,000 two-hour shows are 50 million files |
| inotify | It takes a watch for each segment, and sees nothing on a network file system |
| The patrol alone | A round of 1,000 such shows takes 2.6 days |

**Limit.** A file that is cut short in place, and that no site asks for, is found only when the patrol comes to it. Wrong bytes at the right length are for the sites' hashes to find.

**Tests.** In `HeldCopiesTest`: `aServedFolderThatIsReplacedByAPartOfItselfLeavesTheSale`, `soDoesOneThatACopyInPlaceLeavesWithAShortFile`, `aReadThatMissesAFileDoesNotWaitForThePatrol` and `aShowThatLosesSharpTilesIsNamedAndSoldAlsoAfterAChmodAndAStart`.
