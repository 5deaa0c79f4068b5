# A new site that heard nobody was never started again

**Found by** an independent model tester of the operator's tools.

**How it showed.** Its file did not list it, and the registrars and origins were paused. It ended with status 2, after which the systemd unit gives up.

**Cause.** `MapClient.atStart` asked once, and took silence for an answer.

**Fix.** It asks until a node gives it a map that lists it. Only most of the registrars can say that there is none.

**Test.** `MapApplyTest.aNewSiteThatHearsNobodyAsksAgain`.
