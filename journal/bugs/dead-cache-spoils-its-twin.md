# A dead cache made a site drop a healthy one on the same host

**Found by** an independent model tester of caches in front of the origins.

**How it showed.** Two caches were two ports of one name, which also had an address that neither listened on. With one down, the other was reported as failing.

**Cause.** `Names` chose one address for each host, so each failure of the dead port moved the healthy one too.

**Fix.** It chooses for each host and port.

**Test.** `NamesTest.aDeadPortDoesNotMoveAnotherOfItsHost`.
