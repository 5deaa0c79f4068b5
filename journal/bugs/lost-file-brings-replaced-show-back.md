# One lost cache file gives a warm show's room to a replaced one

**Found by** an independent model tester of the fixes to films, traces and warming.

**How it showed.** A disk holds two shows. Two were warmed, and a third with `--replace` displaced the first, which four viewers then watched for 10 s. One cache file of the second show was deleted. With no command, the second fell from 48 MB to 15, and the replaced one was whole again. The list called the second `replaced`, and exited with 0.

**Cause,** by reading. In `WarmPlan.byRank`, a show that lacks one file is no longer whole, like the one that was replaced. Their viewings then decide, so the replaced show is pinned and refilled.

**Fix.** Being whole was the wrong test of who has the room. A show's note now says whether every plan has kept it since it was last whole, and an ordered show with that mark ranks as if it were whole. The mark outlasts a restart.

**Other ways.** The share that is on disk does not tell: one show may have given up a tenth, and another have lost half with a disk.

**Test.** `WarmPlanTest.aLostFileDoesNotBringAReplacedShowBack`.
