# A revocation that most registrars had missed could be lost with a site's disk

**Found by** the model that fixed the bugs of tickets and keys, by reading, and then shown by an independent model tester of those fixes.

**How it showed.** `revoke` exited with 0 while every site ran and most registrars did not. A site that later got an old disk back, and heard only those registrars, took itself for caught up and admitted the ticket.

**Cause.** The command asked for an origin and most registrars only while a site was stopped.

**Fix.** It always does.

**Cost.** Without them `revoke` exits with 3, though it is in force at every site.

**Test.** `FullAnswersTest.aRevocationTakesMostRegistrarsThoughEverySiteHasIt`.
