# The checker passed a playhead that ran fast

**Found by** an independent model tester of the nodes and the checker.

**How it showed.** Playheads that ran 4.5% fast were 0.8 s ahead of the clock after 18 s, and `order` held.

**Cause.** Each segment was measured from the one before it, with 50 ms of slack, so the slack added up.

**Fix.** What a playhead has gained is carried into the next segment's limit, until a seek.

**Test.** `OrderTest.rejectsAPlayheadThatGainsALittleInEachSegment`.
