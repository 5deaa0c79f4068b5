# A site that restarts while short of CPU tells a showing's start early

**Found by** running the case of [an earlier bug](restarted-site-runs-showing-ahead.md) on crowded cores.

**How it showed.** The origins were 300 ms away. A restarted site told its first viewers a start that was over 100 ms early.

**Cause.** Until its second round, 2 s later, the site went by the middle of a single exchange. If that request is held up on its way, as by a wait for a core or for a new connection, the site is ahead by half of the wait.

**First fix.** A site repeated an exchange of over 100 ms until two in a row took equally long, for up to 1.5 s, and dropped each partner's first answer. A site whose every request was held up still went by the middle, and was ahead.

**Fix.** `OriginClocks` counts as travel only 100 ms, or a round trip that the next one has confirmed to 20 ms. The rest of a slow exchange is taken to have been a wait before the reading, so the site can be behind but not ahead. Both earlier rules are gone. What is left is physics: a way that is always slower by the same time cannot be told from distance.

**Rejected.** The earliest possible time is never ahead, but it would put every viewer of a distant site half a round trip behind. A connection for the clocks alone would not help with a wait for a core.

**Cost.** A starting site that is over 100 ms from an origin admits viewers one round trip later, or several if they vary.

**Test.** `ClockExchangeTest`, on a cold connection. It holds up the first request, the second, or all of them. The original case did not fail again in two runs without the first fix, so what held its request up is not known.
