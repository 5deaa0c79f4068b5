# A viewer on a steady 2 Mbps link stalls with no fault

**Found by** an independent model tester of failover, after earlier runs on slow links had missed deadlines.

**How it showed.** One viewer with two sites stalled up to 42 times in 75 s, and got the base layer from both.

**Cause.** Through TLS, short bursts cannot be timed, so the meter doubles its figure each second to draw longer ones. It reached 2 Gbps, and the player took that as proof that the link had room for a second copy.

**Fix.** The meter keeps the timed rate apart. The site is still told the guess, but the slack and the second copy go by what was timed.

**Cost.** Until a burst has been timed, a player does not ask a second site while the first one feeds it.

**Test.** `LinkMeterTest.aRateThatWasOnlyProbedJustifiesNoSecondCopy`.
