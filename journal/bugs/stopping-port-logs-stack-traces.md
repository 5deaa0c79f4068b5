# A healthy edge logged stack traces as it started

**Found by** a run of `./lumen test` on two cores, where `OperatorIT` allows no warning.

**How it showed.** An edge logged "Failed to register an accepted channel" seven times, each with a stack trace.

**Cause.** The port of its rehearsal closed while accepted connections were still queued for a busy thread. The real port could do the same at SIGTERM.

**Fix.** Each thread works off its queue before it is told to stop.

The same run had [warnings of silent peers](silent-peers-at-start.md).

**Test.** `ViewerPortTest.callersThatWaitForABusyThreadAreTakenUpBeforeItStops`.
