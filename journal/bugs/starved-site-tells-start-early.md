# A site that restarts while short of CPU tells a showing's start early

**Found by** running the case of [an earlier bug](restarted-site-runs-showing-ahead.md) on crowded cores.

**How it showed.** The origins were 300 ms away. A restarted site told its first viewers a start that was over 100 ms early.

**Cause.** Until its second round, 2 s later, the site went by the middle of a single exchange. If that request is held up on its way, as by a wait for a core or for a new connection, the site is ahead by half of the wait.

**Fix.** Before it admits viewers, a site repeats an exchange of over 100 ms until two in a row take equally long, to 20 ms. The tightest bounds count. It begins no repeat after 1.5 s, so a site whose every request is held up can still be off until a later round.

**Rejected.** The earliest possible time is never ahead, but it would put every viewer of a distant site half a round trip behind. A connection for the clocks alone would not help with a wait for a core.

**Cost.** A starting site that is over 100 ms from an origin admits viewers one round trip later, or several if they vary.

**Test.** `ClockExchangeTest.aSecondRequestThatIsHeldUpDoesNotPutAStartingSiteAhead`.
It holds the second request for 600 ms, which put the site 300 ms ahead. The original case did not fail again in two runs without the fix, so what held its request up is not known.
