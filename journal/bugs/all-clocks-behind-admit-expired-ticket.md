# A site admits an expired ticket if it and the registrars all lose the same time

This is open. It was found by the model that fixed the bugs of tickets and keys, by reading.

**How it shows.** The whole cluster stops. The clocks of a site and of every registrar that it hears lose an hour, and they start with the origins still down. The site admits a ticket that expired in that hour, until it hears an origin.

**Cause.** The site goes by [what those nodes recall](restart-without-origins-refuses-tickets.md) of the origin's clock. They see exactly what they would after a stop that was an hour shorter, when the ticket must play.

**Ways that we considered, and did not build.** To refuse every ticket until an origin has run was the earlier behavior, and kept everybody out after a power cut. To save the last known time would catch only clocks that lose more than the stop lasted.

**Test.** `AccessTest.norThoughAllClocksDid` is marked as a known bug.
