# An idle origin refuses HLS viewers with a status that players do not retry

**Found by** an independent model tester of formats.

**How it showed.** With `link_mbps: 100`, eight viewers who needed 5% of the link got status 429, and lost all or part of the film.

**Cause.** Each file was queued as a sharp tile with no slack, and booked at 2 MiB whatever its size. A file also had the link to itself, so a base layer waited for all of it. A viewer could even state its own urgency.

**Fix.** `PacedLink.share` gives each burst of 10 ms a turn of its own, which is never refused. A new file gets 503 only if those that are waiting for the link would take 8 s. Files that wait for a slow viewer do not count.

**Cost.** Under overload HLS keeps a part of the link that sharp tiles used to win: a burst passes the tiles that are due over 0.5 s later.

**Tests.** `PacedLinkTest.viewersShareTheLinkToTheirLastByteAndBaseLayersPassThem` and `aViewerIsRefusedOnlyWhileEightSecondsAreOwed`.
