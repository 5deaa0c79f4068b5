# A paused site brings back chunks that a show's delete erased

**Found by** an independent model tester of the map, the control log and trace stores under faults.

**How it showed.** Ten chunks that `traces delete --show` had counted and erased were in the next export, with no viewer connected. To repeat it:

1. Connect viewers to one site, pause it with SIGSTOP, and send it a chunk from each.
2. Save the same chunks through another site, as a player does in a failover, and hang up at both.
3. Run `lumen traces delete --show`, which exits with 0.
4. Resume the site within 4 s of the pause, and export.

After a pause of 7 s, two of ten came back in one of five tries, since the idle limit as a rule ends the sessions first. None comes back if the site resumes before the delete.

**Cause.** The site reads the uploads from its closed sockets. A store turns them away for their old generation, and `TraceRelay.resend` sends them again in the new one.

**Fix.** `TraceRelay` notices when it has stood still for 350 ms, after which players leave a site. Uploads from then, and from the next second, are not moved to a later generation. They hear retry, and only a player that still wants the chunk saved sends it again.

**Not taken.** Retry for every upload of an old generation: each site would then refuse its first chunks of such a show after every start. An upload that the network delays past the delete still counts as a later one, since stores must forget the hashes of what they erase.

**Test.** `TraceRelayTest.anUploadThatWaitedOutAPauseIsNotMovedPastAShowsDelete`.
