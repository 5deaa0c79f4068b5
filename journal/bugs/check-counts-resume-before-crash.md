# The checker passed a resume of 6 s

**Found by** an independent model tester of the nodes and the checker.

**How it showed.** A viewer got one base layer from a second site long before its own crashed, and then nothing for 6 s. `lumen check` counted a resume in time.

**Cause.** Each connection kept only the time of its first base-layer byte, and a time before the crash is within 3 s after it.

**Fix.** A connection keeps the time of every `flow` and `base` line, and the first one after the crash counts. The record's format is unchanged.

**Test.** `ResumeTest.bytesThatASecondSiteSentBeforeTheCrashAreNoResumption`.
