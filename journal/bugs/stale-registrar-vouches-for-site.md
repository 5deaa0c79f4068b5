# A revoked ticket was admitted after a restart

**Found by** an independent model tester of tickets and access.

**How it showed.** A site and a registrar were down during a `revoke`, and came back while the nodes that had saved it were away. The site admitted the ticket.

**Cause.** Every registrar and origin called itself up to date, whatever it had missed.

**Fix.** `AccessCatchUp`: a node is up to date once it has heard one that is, most registrars of the first group, or all origins. While a site is stopped, `revoke` exits with 0 only if an origin and most of those registrars have saved it, so the site must hear one of them. An origin with an empty disk is taken at its word only by a node whose disk is empty too, or a new cluster could admit nobody until its registrars ran.

**Cost.** After a stop of the whole cluster, sites answer full until two registrars or all origins are back.

**What is left.** An origin and a site that have both lost their disks, and start while every other node is away, cannot be told from a new cluster. They go by no revocations until they hear another node. `AccessTest.anOriginAndASiteThatHaveBothLostTheirDisksAdmitNoRevokedTicket` shows it. Closing it takes a quorum at every first start, so that an origin and a site could no longer run without registrars.

**Test.** `AccessTest.aNodeThatMissedARevocationDoesNotVouchForASiteThatDid`. An older test expected one registrar with an empty disk to be enough, and now starts two.
