# A node stayed ready after one of its threads had died

**Found by** a model that read the code.

**How it showed.** It was never seen in a run. The threads that review tickets, exchange revocations and follow edits could die of a bug, and a timer ends in silence when its task throws. `MachineLoop.call` handed a fatal storage error to its caller, and went on.

**Cause.** Only the machine's own loop ended the process.

**Fix.** `Background` ends a node's process on any uncaught failure, and its timers count a task's failure as one. A failure in `MachineLoop.call` stops the loop, unless it is a refusal.

**Test.** `BackgroundTest`, `MachineLoopTest.aFailureInAQuestionStopsTheLoopButARefusalDoesNot`.
