# The checker cannot say whether a lost chunk is excused

**Found by** the random fault schedules 2,900,003,819, 2,900,005,693 and 2,900,008,983.

**How it showed.** Five, one and three acknowledged chunks were on no store. In each schedule one of two groups had lost two disks, which excuses a loss, and the other had not.

**Cause.** The record did not say which group a viewer's chunks go to.

**Fix.** A player's record names one of its stores, and the checker judges by that group alone.

**Outcome.** Replayed on 06140673 with only this change, all nine chunks belong to the group that lost two disks. So no single crash lost one.

**Test.** `TracesTest.decidesByTheGroupThatTheRecordGivesTheViewer`.
