# A player throws `NoSuchElementException` against old sites

**Found by** [a run of a full crowd](../full-site-figures.md#version-040-beside-the-earlier-ones) against nodes of `cde634e`. It showed once, and no stack trace was kept.

**Cause.** Every call in that crowd's code that can throw this was read, and one could: `StandbyKeeper` took the first of the player's connections, and there were none. An old site takes every dial for an ask, so it may welcome two. If the older was welcomed last, the player moved to it and closed the other. It then came to that closed one in the same walk, took it for a second welcome, and closed the only open one. The test below throws just there on the crowd's commit, `c8d20187`.

**Fix.** Commit `f4ec2dee`, which is in release 0.4.0, had already mended it, with no test: a closed connection no longer counts as welcomed. A later change also keeps the player from bidding with a lower counter.

**Failed attempt.** Sites that answered and failed at random, for 300 seeds, did not show it on today's code with that commit taken out.

**Test.** `OlderSitesTest`.
