# Healthy nodes "went silent" after `rotate-operator`

**Found by** an independent model tester of monitoring.

**How it showed.** The dashboard logged a silence for nodes that were running.

**Cause.** It takes up a new token sooner than the nodes, and took their 401 for no answer.

**Fix.** A refusal is an answer. The last reading stands for 5 s, and then the node shows as `locked`.

**Cost.** `/api/fleet` has one more value of `health`.

**Test.** `ProbeTest.aNodeThatRefusesTheCredentialStaysUpForFiveSecondsAndIsNeverSilent` and `DashboardTest.aNodeThatRefusesTheCredentialIsNotCalledSilent`.
