# `validate` passes a file with which a node cannot start

**Found by** an independent model tester of the operator's tasks.

**How it showed.** It exited with 0 for a viewers' certificate with the wrong key, a link under 0.16 Mbps and a missing `ticket-keys.json`. `restart` then ended a site that could not return.

**Cause.** Each command had its own short list of checks.

**Fix.** Both call `StartChecks`, which reads the file and the keys with the code that a starting node uses.

**Cost.** `validate` needs the whole keys folder, even for a cluster without TLS.

**Test.** `RollOutTest.aKeyFileWithWhichANodeCannotStartIsNamed` and `aLinkThatIsTooThinStopsTheRollOutAndTheRestart`.
