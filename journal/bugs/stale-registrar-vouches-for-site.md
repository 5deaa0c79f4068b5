# A revoked ticket was admitted after a restart

**Found by** an independent model tester of tickets and access.

**How it showed.** A site and a registrar were down during a `revoke`, and came back while the nodes that had saved it were away. The site admitted the ticket.

**Cause.** Every registrar and origin called itself up to date, whatever it had missed.

**Fix.** `AccessCatchUp`: a node is up to date once it has heard an origin or site that is, most registrars of the first group, or all origins. While a site is stopped, `revoke` exits with 0 only if an origin and most of those registrars have saved it, so the site must hear one of them.

A node that has lost its disk may have been that one. So it notes in `access.json` that it has not caught up, and counts only once every registrar of the group has answered, and since [a later fix](new-registrars-vouch-without-revocations.md) every origin. An origin and most registrars are enough if none of them has come back with a disk, as in a new cluster.

A new cluster must admit viewers before that. Each ticket names the process that sold it. Whoever has heard that process knows every revocation that followed the sale, and may admit the ticket.

**Failed attempt.** The first fix took an origin with an empty disk at its word, if the site's disk was empty too. We thought that two lost disks could not be told from a new cluster. The nodes cannot tell, but the ticket can, since a new cluster has no older tickets.
That fix also let a registrar with an empty disk make a majority.

Our next rule waited for every registrar even in a new cluster. With one that had never run, no ticket outlasted a restart of its origin.

**Cost.** After a stop of the whole cluster, sites answer full to earlier tickets until two registrars or all origins are back. A new cluster must once have had an origin and most registrars of its first group up for that. A ticket is about 33 characters longer.

**Test.** In `AccessTest`: `aNodeThatMissedARevocationDoesNotVouchForASiteThatDid`, `anOriginAndASiteThatHaveBothLostTheirDisksAdmitNoRevokedTicket` and `aRegistrarThatLostItsDiskMakesNoMajority`. An older test expected some registrars with empty disks to be enough, and now starts all three.
