# Two clocks that are wrong together expire traces early

**Found by** the model that mended [clocks that slip at different times](two-clock-slips-expire-early.md), by reading.

**How it showed.** With `keep_traces_days` set, two stores whose wall clocks ran far ahead for over a minute at the same time, as behind one wrong time server, deleted chunks that were not due. Two that were behind together dated new chunks early.

**Cause.** A chunk's age was a difference of wall clocks.

**Fix.** Each disk has a `MeasuredTime`, which passes only as a monotonic clock does. It is saved with the monotonic clocks of all three machines, so any of them that has not rebooted measures a stop. Peers hand over their marks as ages.

**Rejected.** A cutoff that may gain a little on the monotonic clock, and believing a leap once it has stood for a day: both still delete early under a clock that stays wrong. Taking a peer's measured time for a stop counts that peer's own correction twice.

**A first version** compared the clocks once a second, so a store that had rebooted could date its peers' marks before its stop was counted.

**Cost.** If all three machines of a group reboot at once, nobody knows for how long, and the chunks of that moment expire later by the length of the stop and up to a minute. A store writes up to 160 bytes a minute, and a status has 32 more.

**Test.** `ExpiryTest.clocksThatLeapAheadTogetherDeleteNothing` and those after it, and `RandomMovesAndClocksTest`.
