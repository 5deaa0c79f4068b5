# A fault or dropout in the first 2 s can make a viewer start late (open)

**Found by** the project's random schedules, in 2 to 6 of 10,000. [Late starts](../late-starts.md#twenty-thousand-more) has each seed's course, and the options that were tried.

**Cause.** A newcomer has no buffer, and a dropout or a dying site can cost TCP more than a second before another site is asked.

**Since then.** One of the nine seeds was [the simulator's fault](simulator-drops-message-to-crashed-site.md), one does not fail again, and seed 4,008,206 has passed since the players were mended. No new fix has been tried for the rest, and storms still leave out early dropouts of over 160 ms.

**Test.** `LateStartsTest.theViewerShouldStartInTime`, which is expected to fail for each of its seeds.
