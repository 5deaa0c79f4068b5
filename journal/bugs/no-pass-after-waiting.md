# A viewer that had to wait got no pass, and was locked out later

**Found by** an independent model tester of failover.

**How it showed.** A viewer found its site full, waited 5 s on the same connection, and was admitted. It never got a pass, so it stopped for good at its first dial after the ticket had expired. In plain use this struck 2 to 4% of viewers.

**Cause.** The pass was handed over once, 3 s after the connection opened, as a notice for the next burst. A standby gets no bursts, and its notices end with it when it starts.

**Fix.** The pass is now state of the connection: it goes from session to session, and leaves with the first burst.

**Not chosen.** Sending it to the standby at once is shorter, but would stretch by 36 hours a ticket that no site has served.

**Test.** `StandbysTest.aPassWaitsForItsViewerToBeServed`.
