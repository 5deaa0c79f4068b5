# The checker exited with 0 when it could not decide

**Found by** a model's review of the checks.

**How it showed.** With two grants that may have overlapped, the summary said "undecided", and the status was 0.

**Cause.** Only violations changed the status.

**Fix.** `check` exits with 2, as for any missing evidence, and `run` with 3. `simulate` knows the true time of each grant, and decides by that.

**Test.** `SimulateCommandTest.aRecordThatLeavesACaseUndecidedIsIncomplete`.
