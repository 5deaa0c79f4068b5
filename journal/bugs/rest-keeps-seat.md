# Going home costs a second of sharp tiles

**Found by** an independent model tester of failover.

**How it showed.** A viewer that sent *rest* and bid at home waited until its old seat had lapsed.

**Cause.** The site handed the seat over only if it had asked the viewer to leave.

**Fix.** Every *rest* hands it over.

**Wrong turns.** `StoriesTest` then saw a site that had woken from a pause grant again. The grants were to a viewer that had come home, and whose old seat used to outlast the story. The test now leaves such viewers out.

**Cost.** None is known.

**Test.** `RivalSessionsTest.aRestGivesUpTheSeatAtOnce`.
