# `close()` in a listener loses the trace and the last report

**Found by** an independent model tester of the player library.

**How it showed.** With an executor that runs each task at once, `close()` took 4 s and saved nothing.

**Cause.** The listener then ran on the player's thread, and `close()` waited for that thread.

**Fix.** The player's listener thread hands the calls to the application's executor, so no application code runs on the player's thread.

**Cost.** One more change of thread for each call to a listener.

**Test.** `HeadsetCallsTest.closeInAListenerDoesItsWorkEvenIfTheExecutorRunsTasksAtOnce`.
