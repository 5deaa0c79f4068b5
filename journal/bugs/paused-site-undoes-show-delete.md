# A paused site brings back chunks that a show's delete erased

**Found by** an independent model tester of the map, the control log and trace stores under faults.

**How it showed.** Ten chunks that `traces delete --show` had counted and erased were in the next export, with no viewer connected. To repeat it:

1. Connect viewers to one site, pause it with SIGSTOP, and send it a chunk from each.
2. Save the same chunks through another site, as a player does in a failover, and hang up at both.
3. Run `lumen traces delete --show`, which exits with 0.
4. Resume the site within 4 s of the pause, and export.

After a pause of 7 s, two of ten came back in one of five tries, since the idle limit as a rule ends the sessions first. None comes back if the site resumes before the delete.

**Cause.** The site reads the uploads from its closed sockets. A store turns them away for their old generation, and `TraceRelay.resend` sends them again in the new one.

**First fix.** `TraceRelay` noticed when it had stood still for 350 ms, and moved no upload of that time to a later generation. That guessed from time, and so missed an upload that the network had delayed.

**Fix.** The relay moves no upload at all. A connection keeps the generation in which it opened, until a bid reports bytes that the site sent after it knew of the delete (`UploadFence`). A site takes generations from its copy of the control log, so a new connection hears no retry.

**Not taken.** Accepting the second copy of a chunk as proof that its player is there. Players repeat an upload after 2 s without a receipt, so both copies can be delayed.

**Tests.** `UploadsAndDeletesTest`, `UploadFenceTest`, `TraceRelayTest.anUploadIsNotMovedPastAShowsDelete`.
