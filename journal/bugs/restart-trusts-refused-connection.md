# `restart` calls a node restarted that only refused a connection

**Found by** reading the command's code.

**How it showed.** In a test, a stand-in for a node closed its port for 2 s and then answered as the same process. `restart` said that it was ready, and so would have gone on to end the next node.

**Cause.** In a container each process may have the same id, and a node that had just started shows no fall in its uptime. So one refused connection also counted as proof that the process had ended.

**Fix.** A node has restarted only if its process id is new, or its uptime is less than the former process's would be by now.

**Test.** `RestartWaitTest`.
