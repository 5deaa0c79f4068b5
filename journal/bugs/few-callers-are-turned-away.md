# A site closed a caller that it was about to serve

**Found by** tracing the project's random schedules with slow cores. It showed in 5 of 13 late starts, and only in the simulator.

**How it showed.** A caller waited behind one or two others for its handshake. The site closed it when its turn came. The neighbor was as slow, so the player dialed the first site again, and went to the end of its queue.

**Cause.** A site that sells fewer sharp tiles for lack of CPU closed every caller that had queued for 250 ms, if a neighbor had room. That is meant for a rush, where the queue would otherwise grow.

**Fix.** It does so only while callers have kept on queuing for 200 ms, or it is behind with its own viewers.

**Cost.** In a simulated rush of 70 viewers at one of two sites, 270 deadlines were missed in eight runs, against 253. Three other rushes gave 50, 451 and 673, against 50, 451 and 674.

**Tests.** `ClaimsTest.aSiteThatKeepsUpSendsAwayThoseWhoHaveQueuedOnlyInARush`, and the seeds 73,000,216, 73,002,880 and 73,004,184 in `LateStartsTest`.
