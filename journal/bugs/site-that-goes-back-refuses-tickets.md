# Before the gate, a site on 0.6.1 refuses a new origin's tickets

**Found by** a tester of the control plane, on real processes.

**How it showed.** During an upgrade, a site that went back called every showing's ticket cancelled, and a ticket sold after a revocation revoked.

**Cause.** The gate covered the log's format and not the tickets'. A new origin left out the epochs by which 0.6.1 orders a sale.

**Fix.** Until the gate, a ticket names both.

**Test.** `LostTicketStoriesTest.untilTheGateATicketAlsoNamesTheEpochsThatTheLastReleaseJudgesBy`.
