# A waiting base layer kept its first deadline

**Found by** reading, while tracing [the rush behind narrow origins](narrow-origins-stall-near-the-limit.md).

**How it showed.** A viewer with a full buffer made its site ask for a base layer that was due in 5 s. A newcomer who then needed the same one waited behind all that the origin had to send sooner.

**Cause.** `Fetcher.join` changed the deadline only at the site. An origin's `SendQueue` goes by the one in the request.

**Fix.** The site asks the same source once more if the base layer is now due, the stated deadline is still over 2 s away, and the origin's backlog is over 1 s. An owner joins that request to its own fetch, which then does the same.

**Other ways.** A message that moves a request would save the second copy, but origins of 0.6.0 would not know it.

**Cost.** The origin sends such a base layer twice. The fix alone did nothing for [a lost region](lost-region-stalls-behind-narrow-origins.md), which stalled for 149.0 s against 148.5.

**Taken out again.** Against a baseline, cold sites [did no worse without it](../base-mirror.md#the-rules-for-narrow-origins). Commit `06140673` has the rule and its test.
